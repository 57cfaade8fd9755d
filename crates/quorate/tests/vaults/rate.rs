//! How fast the gate signs. `docs/payments.md` has the command and the figures.

use crate::rig::{Rig, until};
use serde_json::Value;

#[test]
#[ignore = "it measures, and asserts no speed"]
fn transfers_a_second() {
    const TRANSFERS: usize = 4000;
    for vaults in [200, 10] {
        let mut rig = Rig::new(vaults, "--block-time 1 --gas-limit 1000000000");
        rig.open_all(
            "small",
            (0..TRANSFERS).map(|nth| (nth % vaults, format!("w-{nth}"), "0.01 ETH")),
        );
        let started_ms = quorate_client::now_ms();
        rig.start_relay("--confirmations 1 --json");
        let last = until("every signature", || {
            std::thread::sleep(std::time::Duration::from_millis(500));
            let log = rig.desk.read("relay.log");
            let last =
                log.lines().filter(|it| it.contains(r#""action":"signed""#)).nth(TRANSFERS - 1);
            last.and_then(|it| serde_json::from_str::<Value>(it).ok()).ok_or(String::new())
        });
        let took_ms = last["time_ms"].as_u64().unwrap() - started_ms;
        println!("{vaults} vaults: {} transfers a second", TRANSFERS as u64 * 1000 / took_ms);
        until("every block", || {
            (rig.mined() == TRANSFERS as u64).then_some(()).ok_or(String::new())
        });
    }
}
