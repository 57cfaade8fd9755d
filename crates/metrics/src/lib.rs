//! The page at `/metrics`, for nodes and daemons.
//!
//! They keep their own counts, and hand over a list of [`Metric`]s at each scrape. So no hot path touches a registry.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeMetric, MetricEncoder, prometheus_text,
};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use std::{borrow::Cow, fmt};

/// One sample. Samples that share a name must be next to each other.
#[derive(Debug, Clone, PartialEq)]
pub struct Metric {
    /// The full name, such as `quorate_votes_total`. It is a counter if it ends in `_total`.
    pub name: Cow<'static, str>,
    /// Its description.
    pub help: &'static str,
    /// A label's name and value.
    pub label: Option<(&'static str, String)>,
    /// Its present value.
    pub value: f64,
}

impl Metric {
    /// A metric without a label.
    pub fn new(name: impl Into<Cow<'static, str>>, help: &'static str, value: f64) -> Self {
        Self { name: name.into(), help, label: None, value }
    }

    /// The same metric, with this label.
    pub fn labelled(self, name: &'static str, value: impl ToString) -> Self {
        Self { label: Some((name, value.to_string())), ..self }
    }

    /// A whole number is written with no decimal point, so that a shell script can compare it.
    fn encode(&self, to: MetricEncoder, kind: MetricType) -> fmt::Result {
        let whole = Some(self.value as u64).filter(|it| *it as f64 == self.value);
        match (kind, whole) {
            (MetricType::Counter, Some(whole)) => ConstCounter::new(whole).encode(to),
            (MetricType::Counter, None) => ConstCounter::new(self.value).encode(to),
            (_, Some(whole)) => ConstGauge::new(whole).encode(to),
            (_, None) => ConstGauge::new(self.value).encode(to),
        }
    }
}

/// The metrics in Prometheus's text format.
pub fn page(metrics: Vec<Metric>) -> String {
    let (mut registry, mut page) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Scrape(metrics)));
    prometheus_text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

#[derive(Debug)]
struct Scrape(Vec<Metric>);

impl Collector for Scrape {
    fn encode(&self, mut to: DescriptorEncoder) -> fmt::Result {
        for family in self.0.chunk_by(|a, b| a.name == b.name) {
            let Metric { name, help, .. } = &family[0];
            let (stem, kind) = match name.strip_suffix("_total") {
                Some(stem) => (stem, MetricType::Counter),
                None => (&**name, MetricType::Gauge),
            };
            let mut to = to.encode_descriptor(stem, help, None, kind)?;
            for metric in family {
                metric.encode(to.encode_family(&metric.label.as_slice())?, kind)?;
            }
        }
        Ok(())
    }
}

#[test]
fn a_family_is_described_once_and_whole_numbers_stay_whole() {
    let sent = |to, count| Metric::new("sent_total", "Sent.", count).labelled("to", to);
    let metrics = vec![sent("a\"b", 2.0), sent("c", 0.5), Metric::new("skew", "Skew.", -1.5)];
    let lines = [
        "# HELP sent_total Sent.",
        "# TYPE sent_total counter",
        r#"sent_total{to="a\"b"} 2"#,
        r#"sent_total{to="c"} 0.5"#,
        "# HELP skew Skew.",
        "# TYPE skew gauge",
        "skew -1.5",
    ];
    assert_eq!(Vec::from_iter(page(metrics).lines()), lines);
}
