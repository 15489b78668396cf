//! Checks that the recorded operations on one key are linearizable.

use std::collections::{BTreeSet, HashMap, VecDeque};

/// The content of a key, or `None` if it has none.
pub type Content = Option<String>;

/// What an operation did, as far as its client was told.
#[derive(Debug, Clone)]
pub enum Effect {
    Read(Content),
    Write(Content),
    Swap { expected: Content, new: Content },
    FailedSwap { expected: Content },
}

#[derive(Debug, Clone)]
pub struct Operation {
    pub start_ms: u64,
    /// `None` without an answer. The operation then takes effect at any later time, or never.
    pub end_ms: Option<u64>,
    pub effect: Effect,
}

impl Effect {
    /// Returns the content after the operation, or `None` if its result is impossible on `content`.
    fn apply_to<'a>(&'a self, content: &'a Content) -> Option<&'a Content> {
        match self {
            Self::Read(found) => (found == content).then_some(content),
            Self::Write(new) => Some(new),
            // S3 acknowledges the conditional deletion of an absent key.
            Self::Swap { expected, new } => (expected == content || new.is_none() && content.is_none()).then_some(new),
            Self::FailedSwap { expected } => (expected != content).then_some(content),
        }
    }
}

/// Returns whether some order that respects real time has every answered operation, each with its result.
///
/// Orders with fewer unanswered operations are tried first. Such an order can continue in every way that one with more
/// of them can, so the search does not visit all their subsets.
pub fn is_linearizable(operations: &[Operation]) -> bool {
    let mut queue = VecDeque::from([(vec![false; operations.len()], &None, BTreeSet::new())]);
    let mut visited = HashMap::<_, Vec<BTreeSet<usize>>>::new();
    while let Some((is_placed, content, unanswered_indices)) = queue.pop_front() {
        let visited_sets = visited.entry((is_placed.clone(), content)).or_default();
        if visited_sets.iter().any(|indices| indices.is_subset(&unanswered_indices)) {
            continue;
        }
        visited_sets.push(unanswered_indices.clone());
        let is_remaining = |index: &usize| !is_placed[*index] && !unanswered_indices.contains(index);
        let remaining = || operations.iter().enumerate().filter(|(index, _)| is_remaining(index));
        let Some(first_end_ms) = remaining().filter_map(|(_, operation)| operation.end_ms).min() else { return true };
        let mut steps = Vec::from_iter(remaining().filter_map(|(index, operation)| {
            Some((index, operation, operation.effect.apply_to(content).filter(|_| operation.start_ms <= first_end_ms)?))
        }));
        // An operation that never changes the content loses nothing by going first.
        let is_read = |it: &Operation| matches!(it.effect, Effect::Read(_) | Effect::FailedSwap { .. });
        if let Some(&step) = steps.iter().find(|(_, operation, _)| is_read(operation)) {
            steps = vec![step];
        }
        for (index, operation, next_content) in steps {
            let mut next = (is_placed.clone(), next_content, unanswered_indices.clone());
            if operation.end_ms.is_some() {
                next.0[index] = true;
                queue.push_front(next);
            } else {
                next.2.insert(index);
                queue.push_back(next);
            }
        }
    }
    false
}

#[test]
fn checker_rejects_lost_reordered_and_repeated_writes_and_two_winners() {
    let content = |text: &str| Some(text.to_owned());
    let (read, write) = (|text| Effect::Read(content(text)), |text| Effect::Write(content(text)));
    let create = |text| Effect::Swap { expected: None, new: content(text) };
    let check = |operations: &[(u64, Option<u64>, Effect)]| {
        let operations =
            operations.iter().cloned().map(|(start_ms, end_ms, effect)| Operation { start_ms, end_ms, effect });
        is_linearizable(&Vec::from_iter(operations))
    };
    assert!(check(&[(0, Some(3), write("a")), (1, Some(2), write("b")), (4, Some(5), read("a"))]));
    assert!(check(&[(0, None, write("a")), (1, Some(2), write("b")), (4, Some(5), read("a"))]));
    assert!(check(&[(0, Some(2), create("a")), (0, Some(2), Effect::FailedSwap { expected: None })]));
    assert!(!check(&[(0, Some(1), write("a")), (2, Some(3), Effect::Read(None))]));
    assert!(!check(&[(0, Some(1), write("a")), (2, Some(3), write("b")), (4, Some(5), read("a"))]));
    assert!(!check(&[
        (0, None, write("a")),
        (1, Some(2), read("a")),
        (3, Some(4), write("b")),
        (5, Some(6), read("a"))
    ]));
    assert!(!check(&[(0, Some(2), create("a")), (0, Some(2), create("b"))]));
    assert!(!check(&[(0, Some(2), Effect::FailedSwap { expected: None })]));
}
