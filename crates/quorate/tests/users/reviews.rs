//! A review must not lead the person who signs to a wrong belief.

use crate::desk::{Desk, ONE_NODE, treasury};

#[test]
fn no_row_of_a_payload_ends_inside_an_amount() {
    let (desk, amount) = (treasury(ONE_NODE), "20000000000000000000");
    for padding in [50, 56, 63, 64] {
        let payload = format!(r#"{{"{}":"{amount}"}}"#, "-".repeat(padding));
        let id = desk.id(&format!("quorate decision open treasury '{payload}'"));
        desk.exits(0, &format!("quorate decision show treasury {id}"), amount);
    }
}

#[test]
fn a_committee_is_not_said_to_survive_a_loss_that_stops_a_rule() {
    let desk = Desk::with_cluster(ONE_NODE, &["a", "b", "c", "d", "bot"]);
    let found = "quorate committee found vault a.pub b.pub c.pub d.pub bot.pub --rotation-threshold 3 --out f";
    let survives = |rules: &str| {
        desk.ok(&format!("rm -f f; {found} {rules}"));
        let review = desk.ok("quorate sign f -k a.key -y && quorate committee forget vault");
        let line = review.lines().find_map(|it| it.trim().strip_prefix("survives"));
        line.expect(&review).trim().to_owned()
    };
    assert_eq!(
        survives("--rule 'small=1 of bot' --rule 'large=1 of bot; 1 of a,b,c,d'"),
        "2 lost keys for rotations, but 1 lost key can stop the rules large, small"
    );
    assert_eq!(
        survives("--rule 'small=1 of a,b,c,bot' --rule 'large=2 of a,b,c,d except opener'"),
        "2 lost keys for rotations, but 2 lost keys can stop the rule large"
    );
    assert_eq!(survives("--rule 'any=1 of a,b,c,d,bot'"), "2 lost keys");
}

#[test]
fn a_plan_says_how_many_members_each_clause_has_and_who_they_are() {
    let desk = Desk::with_cluster(ONE_NODE, &["a", "b", "c", "d"]);
    let layout = "{ members = ['a', 'b', 'c', 'd'], rules = { large = '1 of a,b; 1 of c,d' } }";
    let people = "people = { a = 'a.pub', b = 'b.pub', c = 'c.pub', d = 'd.pub' }";
    desk.write(
        "all.toml",
        format!("{people}\ncommittees.v1 = {layout}\ncommittees.v2 = {layout}\n"),
    );
    desk.ok("quorate plan all.toml --out plan.json");
    let review =
        desk.exits(0, "quorate sign plan.json -k a.key -y", "1 of 2 members; 1 of 2 members");
    assert!(review.contains("large=1 of a,b; 1 of c,d"), "{review}");
}
