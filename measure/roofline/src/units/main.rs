//! Measures what each unit of Quorate's work costs on this machine, and prints the roofline that follows.
//! It takes about half a minute and 1.5 GiB. Linux on x86-64.

mod arithmetic;
mod disk;
mod memory;
mod network;
mod race;
mod roofline;
mod signatures;
mod sleep;

use clap::Parser;
use std::path::PathBuf;

/// Measure this machine's unit costs, and print the roofline that follows
#[derive(Parser)]
struct Options {
    /// A directory on the disk to measure
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// The round trip between machines. It is given, not measured
    #[arg(long, default_value_t = 3000.0, value_name = "MICROSECONDS")]
    trip: f64,
    /// What a machine carries each way. It is given too
    #[arg(long, default_value_t = 250.0, value_name = "MB_PER_S")]
    wire: f64,
    /// End with a line of JSON: the µs of each row of a decision at the peak
    #[arg(long)]
    json: bool,
}

fn main() {
    let Options { dir, trip, wire, json } = Options::parse();
    quorate_roofline::wake_on_time();
    println!(
        "Pairs are the quickest twentieth of the samples, then the median. They differ where a core is shared."
    );
    println!("The roofline uses medians. Times are CPU time unless they say otherwise.");
    let keys = signatures::Keys::new();
    let units = roofline::Units {
        processor: arithmetic::measure(&keys),
        memory: memory::measure(),
        network: network::measure(),
        sleep: sleep::measure(&keys),
        disk: disk::measure(&dir),
        trip,
        wire,
    };
    units.print();
    if json {
        println!("{}", serde_json::Value::from_iter(units.budget()));
    }
}
