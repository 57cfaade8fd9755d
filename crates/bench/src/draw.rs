//! The kinds of value in a workload file that say how to draw or derive a number.

use rand::Rng;
use rand_distr::Distribution;
use serde::Deserialize;

/// `[[lo, hi, weight], ...]`: a band by weight, then an integer within it.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "Vec<Vec<u32>>")]
pub struct Bands {
    bands: Vec<[u32; 3]>,
    total_weight: u64,
}

impl Bands {
    pub fn one(lo: u32, hi: u32) -> Self {
        Self { bands: vec![[lo, hi, 1]], total_weight: 1 }
    }

    /// The first band whose running weight exceeds `lot` modulo the total.
    pub fn band(&self, lot: u64) -> (u32, u32) {
        let mut lot = lot % self.total_weight;
        for &[lo, hi, weight] in &self.bands {
            match lot.checked_sub(weight.into()) {
                Some(rest) => lot = rest,
                None => return (lo, hi),
            }
        }
        unreachable!("the lot is below the total weight")
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u32 {
        let (lo, hi) = self.band(if self.bands.len() > 1 { rng.random() } else { 0 });
        rng.random_range(lo..=hi)
    }

    pub fn least(&self) -> u32 {
        self.bands.iter().fold(u32::MAX, |least, band| least.min(band[0]))
    }

    pub fn most(&self) -> u32 {
        self.bands.iter().fold(0, |most, band| most.max(band[1]))
    }
}

impl TryFrom<Vec<Vec<u32>>> for Bands {
    type Error = &'static str;
    fn try_from(rows: Vec<Vec<u32>>) -> Result<Self, Self::Error> {
        let band = |row: Vec<u32>| row.try_into().ok().filter(|[lo, hi, _]: &[u32; 3]| lo <= hi);
        let bands: Option<Vec<_>> = rows.into_iter().map(band).collect();
        let bands = bands.ok_or("a band is [lo, hi, weight], with lo at most hi")?;
        match bands.iter().map(|band| u64::from(band[2])).sum() {
            0 => Err("at least one band must have a weight above 0"),
            total_weight => Ok(Self { bands, total_weight }),
        }
    }
}

/// A threshold as a function of a committee's voting weight.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Rule {
    Fraction(u32, u32),
    Count(u32),
}

impl Rule {
    pub fn threshold(self, weight: u32) -> u32 {
        let weight = u64::from(weight);
        let wanted = match self {
            Self::Fraction(a, b) => (weight * u64::from(a)).div_ceil(b.into()),
            Self::Count(count) => count.into(),
        };
        wanted.clamp(1, weight) as u32
    }
}

impl TryFrom<String> for Rule {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        let number = |text: &str| text.trim().parse::<u32>().ok();
        let rule = match text.split_once('/') {
            Some((a, b)) => {
                number(a).zip(number(b).filter(|&b| b > 0)).map(|(a, b)| Self::Fraction(a, b))
            }
            None => number(&text).map(Self::Count),
        };
        rule.ok_or(r#"a rule is a fraction such as "2/3", or a count such as "3""#)
    }
}

/// Draws a place from 0, where place `p` has the weight `(p + 1)^-exponent`.
#[derive(Clone, Copy)]
pub struct Zipf {
    places: u32,
    exponent: f64,
    ranks: rand_distr::Zipf<f64>,
}

impl Zipf {
    /// Redraws before [`Zipf::draw_except`] takes the slow way.
    const PATIENCE: usize = 64;

    pub fn new(places: u32, exponent: f64) -> Self {
        let ranks = rand_distr::Zipf::new(places.into(), exponent).expect("a checked workload");
        Self { places, exponent, ranks }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u32 {
        (self.ranks.sample(rng) as u32).clamp(1, self.places) - 1
    }

    /// As if it redrew for as long as the place is taken, which a steep curve makes very long.
    pub fn draw_except(&self, rng: &mut impl Rng, taken: impl Fn(u32) -> bool) -> u32 {
        if let Some(place) = (0..Self::PATIENCE).map(|_| self.draw(rng)).find(|&it| !taken(it)) {
            return place;
        }
        let mut free = (0..self.places).filter(|&place| !taken(place));
        let weight = |place: u32| f64::from(place + 1).powf(-self.exponent);
        let mut lot = free.clone().map(weight).sum::<f64>() * rng.random::<f64>();
        let first = free.clone().next().expect("there are more places than are taken");
        let spends = |place: &u32| {
            lot -= weight(*place);
            lot <= 0.0
        };
        free.find(spends).unwrap_or(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::SmallRng};

    #[test]
    fn rules_round_up_and_stay_within_the_committee() {
        let threshold = |rule: &str, n| Rule::try_from(rule.to_owned()).unwrap().threshold(n);
        assert_eq!([threshold("2/3", 5), threshold("2/3", 6), threshold("2/3", 31)], [4, 4, 21]);
        assert_eq!([threshold("0", 5), threshold("9", 5), threshold("3/2", 5)], [1, 5, 5]);
    }

    #[test]
    fn a_steep_curve_still_finds_a_free_place() {
        let mut rng = SmallRng::seed_from_u64(1);
        assert_eq!(Zipf::new(100, 90.0).draw_except(&mut rng, |place| place < 3), 3);
    }

    #[test]
    fn zipf_follows_its_weights() {
        let mut rng = SmallRng::seed_from_u64(1);
        for (exponent, expected) in [(0.0, 0.25), (1.0, 0.48), (2.0, 0.702)] {
            let zipf = Zipf::new(4, exponent);
            let first = (0..100_000).filter(|_| zipf.draw(&mut rng) == 0).count();
            assert!((first as f64 / 1e5 - expected).abs() < 0.01, "{exponent}: {first}");
        }
    }
}
