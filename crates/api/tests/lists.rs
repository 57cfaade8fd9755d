//! What a node makes of protobuf that no encoder of ours writes.

use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use quorate_api::{MAX_REQUEST_BYTES, Wire, batch, decode_inbox_query, decode_request, pb};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::stream::MAX_INBOX_KEYS;
use quorate_protocol::*;

fn field(number: u32, value: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_key(number, WireType::LengthDelimited, &mut bytes);
    encode_varint(value.len() as u64, &mut bytes);
    [&bytes, value].concat()
}

/// `value` within these fields, the outermost first.
fn nested(path: &[u32], value: Vec<u8>) -> Vec<u8> {
    path.iter().rfold(value, |inner, number| field(*number, &inner))
}

fn why(request: Vec<u8>) -> String {
    decode_request(request.into()).unwrap_err().to_string()
}

#[test]
fn a_list_of_empty_items_is_refused_before_it_is_decoded() {
    let empties = |number| field(number, &[]).repeat(MAX_REQUEST_BYTES / 2 - 50);
    let cases = [
        (nested(&[30], empties(1)), "prove.links"),
        (nested(&[30, 1, 2, 3], empties(2)), "prove.links.rotation.wait.vetoes"),
        (nested(&[3, 1, 1, 6], empties(1)), "propose.body.next.config.members"),
        (nested(&[5, 1, 1], empties(2)), "order.order.change_roster.put"),
        // Protobuf joins the lists of a message that comes in pieces.
        (nested(&[30], field(1, &[]).repeat(8)).repeat(1000), "prove.links"),
    ];
    for (request, list) in cases {
        let why = why(request);
        assert!(why.contains(&format!("{list}: the list has too many items")), "{why}");
    }
    let why = decode_inbox_query(empties(1).into()).unwrap_err().to_string();
    assert!(why.contains("keys: the list has too many items"), "{why}");
}

/// prost would decode the list, and only then find that it is longer than the message round it.
#[test]
fn a_list_cannot_hide_by_overrunning_its_parent() {
    let link = nested(&[1, 2], field(2, &[]).repeat(1000));
    let request = [field(30, &link[..3]), link[3..].to_vec()].concat();
    assert!(why(request).contains("prove: failed to decode Protobuf message: buffer underflow"));
}

#[test]
fn the_densest_valid_lists_pass() {
    let member = |nth: usize| {
        let key = SecretKey::from_seed(Hash::of(&nth.to_le_bytes()).0).public_key();
        Member { may_open: false, ..Member::voter(nth.to_string().parse().unwrap(), key) }
    };
    let wire = |members| {
        let mut members = Vec::from_iter((0..members).map(member));
        members[0].may_open = true;
        let epoch = Epoch::first(Hash::ZERO, "a".parse().unwrap(), Config::new(members, 1));
        Wire::<pb::Link>::to_wire(&Link::found(epoch.unwrap(), [])).encode_to_vec()
    };
    decode_request(field(4, &wire(MAX_MEMBERS)).into()).unwrap();
    let receipt = field(2, &[field(1, &[7; 32]), field(2, &[7; 64])].concat());
    let chain = [field(1, &wire(1)).repeat(5000), receipt].concat();
    decode_request(field(30, &chain).into()).unwrap();
    let (keys, shards) = (vec![vec![7; 32].into(); MAX_INBOX_KEYS], vec![1; 50_000]);
    let query = pb::InboxQuery { keys, shards, ..Default::default() };
    assert_eq!(decode_inbox_query(query.encode_to_vec().into()).unwrap(), query);
}

#[test]
fn a_request_that_comes_in_pieces_is_merged() {
    let pieces = [field(1, b"shop"), vec![0x10, 1], vec![0x18, 5]];
    let tagged = pieces.map(|piece| nested(&[2, 7], piece)).concat();
    let batch = batch::Requests::decode(&field(1, &tagged)[..]).unwrap();
    let committee = "shop".parse().unwrap();
    let whole = Request::Chain { committee, from: 1, limit: 5, times: false };
    assert_eq!(batch.decoded, [(0, Ok(whole))]);
}

#[test]
fn rules_that_list_a_thousand_short_names_are_not_too_many_items() {
    use quorate_protocol::{Config, Epoch, Link, Member, Request};
    let names = Vec::from_iter((0..62).map(|number| number.to_string()));
    let member = |name: &String| {
        let key =
            quorate_crypto::PublicKey::from_bytes(&quorate_crypto::Hash::of(name.as_bytes()).0);
        Member::voter(name.parse().unwrap(), key.unwrap())
    };
    let clauses = Vec::from_iter(names.chunks(4).map(|some| format!("1 of {}", some.join(","))));
    let rules = (0..16).map(|name| format!("{name}={}", clauses.join(";")).parse().unwrap());
    let config =
        Config { rules: rules.collect(), ..Config::new(names.iter().map(member).collect(), 0) };
    let epoch = Epoch::first(quorate_crypto::Hash::ZERO, "vault".parse().unwrap(), config).unwrap();
    let request = Request::Found(Link::genesis(epoch.into(), Vec::new()).into());
    let encoded = quorate_api::encode_request(&request, &mut Default::default()).unwrap();
    assert_eq!(quorate_api::decode_request(encoded), Ok(request));
}
