//! The targets. Each is a table of cases.

mod decode;
mod engine;
mod ledger;
mod peer;
mod private_file;
mod store;
mod verify;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec::{decode, encode};

type ListCases = fn() -> Vec<Case>;
type CheckInput = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

pub const TARGETS: [(&str, ListCases); 6] = [
    ("decode", decode::list_cases),
    ("peer", peer::list_cases),
    ("verify", verify::list_cases),
    ("ledger", ledger::list_cases),
    ("engine", engine::list_cases),
    ("store", store::list_cases),
];

/// One kind of input.
pub struct Case {
    /// Inputs that `check_input` accepts.
    pub seeds: Vec<Vec<u8>>,
    /// Returns whether the product accepts the input, and panics if an invariant is violated.
    pub check_input: CheckInput,
    /// The bytes that `check_input` may allocate above the limit for all cases.
    pub extra_allocation_bytes: usize,
}

impl Case {
    pub fn new(
        seeds: impl IntoIterator<Item = Vec<u8>>,
        check_input: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { seeds: seeds.into_iter().collect(), check_input: Box::new(check_input), extra_allocation_bytes: 0 }
    }

    /// Decodes a `T`, asserts that it has no other encoding, and passes it to `check_value`.
    fn from_values<T: BorshSerialize + BorshDeserialize>(
        seeds: impl IntoIterator<Item = T>,
        check_value: impl Fn(T) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self::new(seeds.into_iter().map(|seed| encode(&seed)), move |input| {
            let Ok(value) = decode::<T>(input, input.len()) else { return false };
            assert!(encode(&value) == input, "a {} has two encodings", std::any::type_name::<T>());
            check_value(value)
        })
    }
}

/// Builds a case that checks only the canonical round trip of `T`.
pub fn build_borsh_case<T: BorshSerialize + BorshDeserialize>(seeds: impl IntoIterator<Item = T>) -> Case {
    Case::from_values(seeds, |_| true)
}
