//! Tokens open no more than they seem to, and no secret leaks.

use crate::desk::{Desk, ONE_NODE, treasury};
use std::io::Read;
use std::net::{TcpListener, TcpStream};

const TOKEN: &str = "a1b2c3d4e5f6a1b2c3d4e5f6a1b2c3d4";

/// Restarts the node with `setting` naming a file of this text. The desk's own token is [`TOKEN`].
fn guard_with(desk: &Desk, setting: &str, text: &str) {
    let (node, clients) = ("net/nodes/0/node.toml", "net/cluster.toml");
    desk.ok("quorate cluster down --dir net; cp net/cluster.toml open.toml");
    desk.write("net/nodes/0/guard", text);
    desk.write("net/own.token", TOKEN);
    desk.write(node, format!("{setting} = 'guard'\n{}", desk.read(node)));
    desk.write(clients, format!("token_file = 'own.token'\n{}", desk.read(clients)));
    desk.ok("quorate cluster up --dir net");
}

/// The start of a command that presents `token`.
fn bearing(desk: &Desk, token: &str) -> &'static str {
    desk.write("bearer.toml", format!("token = '{token}'\n{}", desk.read("open.toml")));
    "QUORATE_CLUSTER=bearer.toml quorate"
}

#[test]
fn a_comment_in_a_token_file_opens_nothing() {
    let (desk, old) = (treasury(ONE_NODE), "0ld0ld0ld0ld0ld0ld0ld");
    let comments =
        [format!("#{old}"), format!(";{old}"), format!("//{old}"), "#".repeat(20), "-".repeat(20)];
    guard_with(&desk, "token_file", &format!("{}\n{TOKEN}\n", comments.join("\n")));
    desk.ok("quorate committee show treasury");
    for token in comments.iter().map(String::as_str).chain([old]) {
        desk.exits(3, &format!("{} committee list", bearing(&desk, token)), "token");
    }
    desk.write("net/own.token", format!("# Since May\n{TOKEN} # ours\n"));
    desk.ok("quorate committee show treasury");
}

#[test]
fn a_scope_that_names_a_committee_covers_none_of_its_neighbours() {
    let (desk, auditor) = (treasury(ONE_NODE), "auditor-0123456789abcdef");
    for name in ["treasury2", "treasury-cold", "vault1"] {
        desk.json(&format!("quorate committee found {name} alice.pub --threshold 1"));
    }
    for name in ["treasury", "treasury2", "treasury-cold"] {
        desk.json(&format!("quorate decision open {name} 'secret of {name}.'"));
    }
    let all = format!("[all]\ntokens = ['{TOKEN}']\nread = ['*']\n");
    let one = format!("[auditor]\ntokens = ['{auditor}']\nread = ['treasury', 'vault*']\n");
    guard_with(&desk, "credentials_file", &(all + &one));
    let quorate = bearing(&desk, auditor);
    desk.ok(&format!("{quorate} committee show treasury && {quorate} committee show vault1"));
    desk.exits(3, &format!("{quorate} committee show treasury2"), "may not read");
    for (list, own) in [("committee list", "vault1"), ("inbox", "secret of treasury.")] {
        let shown = desk.exits(0, &format!("{quorate} {list}"), own);
        assert!(!shown.contains("treasury2") && !shown.contains("cold"), "{shown}");
    }
}

#[test]
fn no_error_repeats_a_secret() {
    let desk = treasury(ONE_NODE);
    desk.ok("quorate key generate --algorithm p256 curve.key");
    let says_none = |secret: &str, part: &str, commands: &[&str]| {
        for command in commands {
            let (code, said) = desk.run(&format!("S=$({secret}); {command}"));
            let has_leaked = said.to_lowercase().contains(&part.to_lowercase());
            assert!(
                code != 0 && said.contains("error") && !has_leaked,
                "{secret}; {command}: {said}"
            );
        }
    };
    let anywhere = [
        r#"QUORATE_KEY=$S quorate signer --once -- echo approve"#,
        r#"quorate decision open treasury x -y --json --key "$S""#,
        r#"quorate committee found other "alice=$S" --threshold 1 --out other.json"#,
        r#"quorate rotation propose treasury "--add=dana=$S" --out add.json"#,
        r#"quorate key show "$S""#,
        r#"quorate verify "$S""#,
        r#"quorate audit export treasury --after "$S" --out export"#,
        r#"quorate committee list --cluster "$S""#,
        r#"echo "$S" > f; quorate committee found other --file f --out other.json"#,
        r#"printf "threshold = 1\n[[members]]\nname = 'a'\nkey = %s" "'''$S'''" > f
           quorate committee found other --file f --out other.json"#,
        r#"echo "token = '''$S'''" > f; quorate node --config f"#,
        r#"echo "token_file = '''$S'''" | cat - net/cluster.toml > f; quorate committee list -c f"#,
    ];
    for key in ["alice.key", "curve.key"] {
        let body = desk.ok(&format!("sed -n 2p {key}"));
        let whole = format!("base64 -w0 {key}");
        for (secret, part) in [
            (format!("cat {key}"), &body[48..64]),
            (format!("grep -v ^- {key} | tr -d '\\n'"), &body[48..64]),
            (whole.clone(), &desk.ok(&whole)[100..116]),
        ] {
            says_none(&secret, part, &anywhere);
            says_none(&secret, part, &[r#"quorate decision open treasury -y -- "$S""#]);
        }
    }
    says_none(&format!("echo {TOKEN}"), TOKEN, &anywhere);
    let generate = "QUORATE_PASSPHRASE_FILE=$S quorate key generate --encrypt new.key";
    says_none("echo hunter2", "hunter2", &[generate, r#"quorate inbox "command:sign --pin $S""#]);
}

/// A resolver reads `127.1` as 127.0.0.1, so this reaches the test's own listener. To a client it is
/// a name like any other, which might lead anywhere.
#[test]
fn a_token_is_not_sent_to_a_named_host_in_clear_text() {
    let desk = Desk::with_cluster(ONE_NODE, &[]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let named = format!("s/^address = .*/address = \"127.1:{}\"/", address.port());
    desk.ok(&format!("sed '{named}' net/cluster.toml > open.toml"));
    let first_byte = std::thread::spawn(move || {
        let mut byte = [0];
        listener.accept().unwrap().0.read_exact(&mut byte).ok().map(|()| byte[0])
    });
    let (_, said) = desk.run(&format!("{} committee list --timeout 3s", bearing(&desk, TOKEN)));
    // A system with no authorities makes no connection, so this one ends the wait.
    drop(TcpStream::connect(address));
    const HANDSHAKE: u8 = 0x16;
    assert!(matches!(first_byte.join().unwrap(), None | Some(HANDSHAKE)), "{said}");
}
