//! The encodings of the records that have gained a field since version 1.
//!
//! Each has a list that is never empty in version 1. An empty list in its place announces the longer form, which is
//! the real list followed by the new field. A record without that field keeps the bytes of version 1.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Hash;
use crate::deal::Deal;
use crate::records::{Acknowledgement, DealBatch, KeyedDeal, SealBatch};

fn is_version1<T, F: Default + PartialEq>(list: &[T], field: &F) -> bool {
    !list.is_empty() && *field == F::default()
}

fn write_extended<T: BorshSerialize, F: BorshSerialize + Default + PartialEq>(
    list: &[T],
    field: &F,
    writer: &mut impl Write,
) -> Result<()> {
    if is_version1(list, field) { list.serialize(writer) } else { (0u32, list, field).serialize(writer) }
}

fn read_extended<T: BorshDeserialize, F: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl Read,
) -> Result<(Vec<T>, F)> {
    let list = Vec::deserialize_reader(reader)?;
    if !list.is_empty() {
        return Ok((list, F::default()));
    }
    let (list, field) = <(Vec<T>, F)>::deserialize_reader(reader)?;
    if is_version1(&list, &field) {
        return Err(Error::new(ErrorKind::InvalidData, "a record of version 1 is encoded in the longer form"));
    }
    Ok((list, field))
}

/// The optional fields of an [`Acknowledgement`]. The first two variants encode like an `Option` of its clock.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum AcknowledgementFields {
    #[default]
    Untimed,
    Timed(u64),
    Presealed(Option<u64>, Hash),
}

impl BorshSerialize for Acknowledgement {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.operator_id.serialize(writer)?;
        let fields = match self.presealed_root {
            Some(root) => AcknowledgementFields::Presealed(self.clock_ms, root),
            None => self.clock_ms.map_or(AcknowledgementFields::Untimed, AcknowledgementFields::Timed),
        };
        write_extended(&self.accepted_bitmap, &fields, writer)?;
        self.signer.serialize(writer)
    }
}

impl BorshDeserialize for Acknowledgement {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let operator_id = BorshDeserialize::deserialize_reader(reader)?;
        let (accepted_bitmap, fields) = read_extended(reader)?;
        let (clock_ms, presealed_root) = match fields {
            AcknowledgementFields::Untimed => (None, None),
            AcknowledgementFields::Timed(clock_ms) => (Some(clock_ms), None),
            AcknowledgementFields::Presealed(clock_ms, root) => (clock_ms, Some(root)),
        };
        let signer = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { operator_id, accepted_bitmap, clock_ms, presealed_root, signer })
    }
}

impl BorshSerialize for SealBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        (self.operator_id, self.challenge).serialize(writer)?;
        write_extended(&self.records, &self.attestations, writer)
    }
}

impl BorshDeserialize for SealBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let (operator_id, challenge) = BorshDeserialize::deserialize_reader(reader)?;
        let (records, attestations) = read_extended(reader)?;
        Ok(Self { operator_id, challenge, records, attestations })
    }
}

impl BorshSerialize for DealBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.volume_id.serialize(writer)?;
        let deals = Vec::from_iter(self.deals.iter().map(|keyed| (keyed.deal.to_fields(), &keyed.signer)));
        write_extended(&deals, &Self::list_extensions(&self.deals), writer)?;
        self.acknowledgements.serialize(writer)
    }
}

impl BorshDeserialize for DealBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let volume_id = BorshDeserialize::deserialize_reader(reader)?;
        let (deals, extensions): (Vec<_>, Vec<_>) = read_extended(reader)?;
        let deals = Vec::from_iter(deals.into_iter().enumerate().map(|(index, (fields, signer))| KeyedDeal {
            deal: Deal::from_fields(fields, extensions.get(index).copied().unwrap_or_default()),
            signer,
        }));
        if extensions != Self::list_extensions(&deals) {
            return Err(Error::new(ErrorKind::InvalidData, "the extensions of a batch do not match its deals"));
        }
        Ok(Self { volume_id, deals, acknowledgements: BorshDeserialize::deserialize_reader(reader)? })
    }
}
