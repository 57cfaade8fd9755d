//! A real Prometheus, with the files in `deploy/`.

use quorate_cluster::reserve_ports;
use regex::Regex;
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

const SCRAPING: &str = include_str!("../../../../deploy/prometheus.yml");
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
/// Each has a group of alerts with the same name, and a test.
const JOBS: [&str; 2] = ["quorate", "quorate-daemons"];

/// What comes before the jobs or the groups of a file, and the one of `job`. Each begins with `start`.
fn parts<'a>(file: &'a str, start: &str, job: &str) -> (&'a str, &'a str) {
    let parts = Vec::from_iter(file.split(start));
    let names = Vec::from_iter(parts[1..].iter().map(|it| it.lines().next().unwrap()));
    assert_eq!(names, JOBS, "no test checks some of these");
    (parts[0], parts[1 + JOBS.iter().position(|it| *it == job).unwrap()])
}

/// The metrics that the alerts of a job name.
pub fn metrics_in_alerts(job: &str) -> Vec<&'static str> {
    let (names, (_, group)) = (Regex::new(r"quorate_\w+").unwrap(), parts(ALERTS, "- name: ", job));
    let metrics = Vec::from_iter(names.find_iter(group).map(|it| it.as_str()));
    assert!(!metrics.is_empty());
    metrics
}

pub struct Prometheus {
    process: Child,
    address: String,
}

impl Prometheus {
    /// It scrapes one job. Otherwise only the targets and the times differ from what is shipped.
    pub fn start(dir: &Path, job: &str, targets: &[&str]) -> Self {
        let edit = |text: &str, pattern, by: &str| {
            Regex::new(pattern).unwrap().replace_all(text, by).into_owned()
        };
        let (head, job) = parts(SCRAPING, "- job_name: ", job);
        let job = edit(job, r"targets: .*", &format!("targets: {targets:?}"));
        let scraping = format!("{head}- job_name: {job}").replace("15s", "1s");
        fs::write(dir.join("prometheus.yml"), scraping).unwrap();
        fs::write(dir.join("alerts.yml"), edit(ALERTS, r"for: \d+.", "for: 0s")).unwrap();
        let address = format!("127.0.0.1:{}", reserve_ports(1).unwrap()[0]);
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(dir)
            .stderr(Stdio::null())
            .spawn();
        Self { process: process.expect("prometheus is installed"), address }
    }

    pub fn has_data(&self, query: &str) -> bool {
        let server = format!("http://{}", self.address);
        let asked = Command::new("promtool")
            .args(["query", "instant", "-o", "json", &server, query])
            .output();
        let samples: Value = serde_json::from_slice(&asked.unwrap().stdout).unwrap_or_default();
        samples.as_array().is_some_and(|all| all.iter().any(|it| it["value"][1] != "NaN"))
    }

    /// `name` is without its `Quorate`.
    pub fn is_firing(&self, name: &str) -> bool {
        self.has_data(&format!(r#"ALERTS{{alertname="Quorate{name}",alertstate="firing"}}"#))
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}
