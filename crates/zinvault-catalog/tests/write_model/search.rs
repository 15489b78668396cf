//! An exhaustive breadth-first search, which finds a shortest counterexample.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::scenario::Scenario;
use crate::world::{Action, Violation, World};

#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub actions: Vec<Action>,
}

/// Returns the number of reachable states. States are compared by 64-bit hashes.
pub fn explore_states(scenario: &Scenario) -> Result<usize, Counterexample> {
    let (hasher, mut seen_hashes) = (BuildHasherDefault::<DefaultHasher>::default(), HashSet::new());
    // Each state but the first has the index of its parent's step, and the action that led to it.
    let mut steps: Vec<(Option<usize>, Action)> = Vec::new();
    let mut queue = VecDeque::from([(World::new(scenario), None)]);
    while let Some((world, step_index)) = queue.pop_front() {
        let mut result = if world.has_running_write() { Err((Violation::Deadlock, None)) } else { Ok(()) };
        for action in world.list_actions(scenario) {
            let next_world = match world.apply_action(scenario, action) {
                Ok(Some(next_world)) => next_world,
                Ok(None) => continue,
                Err(violation) => {
                    result = Err((violation, Some(action)));
                    break;
                }
            };
            if !matches!(action, Action::Kill { .. } | Action::Abort { .. }) {
                result = Ok(());
            }
            if seen_hashes.insert(hasher.hash_one(&next_world)) {
                queue.push_back((next_world, Some(steps.len())));
                steps.push((step_index, action));
            }
        }
        if let Err((violation, last_action)) = result {
            let step_indices = std::iter::successors(step_index, |&index| steps[index].0);
            let mut actions = Vec::from_iter(last_action.into_iter().chain(step_indices.map(|index| steps[index].1)));
            actions.reverse();
            return Err(Counterexample { violation, actions });
        }
    }
    Ok(steps.len() + 1)
}
