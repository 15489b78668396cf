//! The one-way delays between the endpoints of a local network or a simulation, as a function of a seed.

use std::f64::consts::{PI, TAU};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// How the delays of different links relate to each other.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkModel {
    /// Each pair draws its delay uniformly, so a detour is often faster than the direct link.
    #[default]
    Independent,
    /// Endpoints are uniform points on a sphere, and a delay grows with their distance, so no detour is faster.
    Sphere,
}

impl LinkModel {
    /// Returns whether this is the default model.
    pub fn is_independent(&self) -> bool {
        *self == Self::Independent
    }
}

impl FromStr for LinkModel {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "independent" => Ok(Self::Independent),
            "sphere" => Ok(Self::Sphere),
            _ => Err(format!("the link model is `{text}`, expected `independent` or `sphere`")),
        }
    }
}

impl fmt::Display for LinkModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.is_independent() { "independent" } else { "sphere" })
    }
}

/// One end of a link. With equal seeds, it has the same point on the sphere for every range of delays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    /// A node, by its index.
    Node(u32),
    /// A client or gateway, by its address or any other number.
    Client(u128),
}

impl Endpoint {
    fn update_hasher(self, hasher: &mut blake3::Hasher) {
        let (kind, number) = match self {
            Self::Node(index) => (0, index.into()),
            Self::Client(number) => (1, number),
        };
        hasher.update(&[kind]).update(&number.to_le_bytes());
    }
}

/// The delays of a set of links. Both models have the mean of `min_ms` and `max_ms` as their mean.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkDelays {
    pub model: LinkModel,
    pub seed: u64,
    pub min_ms: u64,
    pub max_ms: u64,
}

impl LinkDelays {
    /// Computes the one-way delay between `first` and `second`, which is equal in both directions.
    pub fn compute_delay_ms(&self, first: Endpoint, second: Endpoint) -> u64 {
        let fraction = match self.model {
            LinkModel::Independent => self.draw_fractions(&[first.min(second), first.max(second)])[0],
            LinkModel::Sphere => {
                let (first, second) = (self.draw_point(first), self.draw_point(second));
                let cosine: f64 = first.iter().zip(second).map(|(left, right)| left * right).sum();
                cosine.clamp(-1.0, 1.0).acos() / PI
            }
        };
        // Rounding up preserves the triangle inequality.
        self.min_ms + (fraction * self.max_ms.saturating_sub(self.min_ms) as f64).ceil() as u64
    }

    /// Draws a unit vector. A uniform height and a uniform angle give a uniform point.
    fn draw_point(&self, endpoint: Endpoint) -> [f64; 3] {
        let [height_fraction, angle_fraction] = self.draw_fractions(&[endpoint]);
        let (height, (sine, cosine)) = (2.0 * height_fraction - 1.0, (TAU * angle_fraction).sin_cos());
        let radius = (1.0 - height * height).sqrt();
        [radius * cosine, radius * sine, height]
    }

    /// Draws two independent numbers in [0, 1).
    fn draw_fractions(&self, endpoints: &[Endpoint]) -> [f64; 2] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.seed.to_le_bytes());
        endpoints.iter().for_each(|endpoint| endpoint.update_hasher(&mut hasher));
        let hash = hasher.finalize();
        let words = hash.as_bytes().as_chunks().0;
        [0, 1].map(|index| f64::from(u32::from_le_bytes(words[index])) / (f64::from(u32::MAX) + 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POINT_COUNT: u32 = 60;

    fn build_matrix(model: LinkModel, seed: u64) -> Vec<Vec<u64>> {
        let delays = LinkDelays { model, seed, min_ms: 10, max_ms: 210 };
        let compute_delay_ms = |row, column| delays.compute_delay_ms(Endpoint::Node(row), Endpoint::Node(column));
        (0..POINT_COUNT).map(|row| (0..POINT_COUNT).map(|column| compute_delay_ms(row, column)).collect()).collect()
    }

    fn list_pairs() -> impl Iterator<Item = (usize, usize)> {
        (0..POINT_COUNT as usize).flat_map(|row| (0..row).map(move |column| (row, column)))
    }

    fn count_faster_detours(matrix: &[Vec<u64>]) -> usize {
        let has_faster_detour = |&(first, second): &(usize, usize)| {
            matrix.iter().any(|relay| relay[first] + relay[second] < matrix[first][second])
        };
        list_pairs().filter(has_faster_detour).count()
    }

    #[test]
    fn both_models_are_symmetric_and_have_the_same_range_and_mean() {
        for (model, seed) in (0..10).flat_map(|seed| [(LinkModel::Independent, seed), (LinkModel::Sphere, seed)]) {
            let matrix = build_matrix(model, seed);
            assert!(list_pairs().all(|(row, column)| matrix[row][column] == matrix[column][row]));
            let delays: Vec<_> = list_pairs().map(|(row, column)| matrix[row][column]).collect();
            assert!(delays.iter().all(|delay| (10..=210).contains(delay)));
            assert!(delays.iter().any(|&delay| delay < 25) && delays.iter().any(|&delay| delay > 195));
            let mean = delays.iter().sum::<u64>() / delays.len() as u64;
            assert!((103..=117).contains(&mean), "{model} with seed {seed} has a mean of {mean} ms");
        }
    }

    #[test]
    fn only_independent_links_have_faster_detours() {
        for seed in 0..10 {
            assert_eq!(count_faster_detours(&build_matrix(LinkModel::Sphere, seed)), 0);
            assert!(count_faster_detours(&build_matrix(LinkModel::Independent, seed)) > list_pairs().count() / 2);
        }
    }

    #[test]
    fn client_on_the_sphere_has_no_faster_detour_through_a_node() {
        let delays = LinkDelays { model: LinkModel::Sphere, seed: 1, min_ms: 0, max_ms: 200 };
        let compute_client_delay_ms = |node| delays.compute_delay_ms(Endpoint::Client(7), node);
        for (first, second) in list_pairs() {
            let (first, second) = (Endpoint::Node(first as u32), Endpoint::Node(second as u32));
            let detour_ms = compute_client_delay_ms(first) + delays.compute_delay_ms(first, second);
            assert!(compute_client_delay_ms(second) <= detour_ms);
        }
    }
}
