//! The clock, the multipliers, signatures and ciphers, in one race so that their ratios hold on a noisy machine.

use crate::race::{Spread, cpu_of, race, row};
use crate::signatures::{CALL, Checker, HASH_INSTRUCTIONS, Keys, OPERATORS, Work};
use quorate_crypto::{Engine, Hash, SecretKey};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::{arch::asm, hint::black_box};

/// All in µs.
pub struct Processor {
    pub cycle: f64,
    /// A signature if only the multiplier and the hash took time: with the peak's keys, and with one committee's.
    pub least_signature: f64,
    pub least_hot_signature: f64,
    /// What the shipped verifier takes for those, and for a key that it has not met.
    pub signature: f64,
    pub hot_signature: f64,
    pub new_key: f64,
    pub enrol_key: f64,
    pub receipt: f64,
    pub aes_byte: f64,
    pub sha256_byte: f64,
    pub copy_byte: f64,
    pub checksum_byte: f64,
}

const TURNS: usize = 20_000;

/// The time of one of the `count` instructions in a loop's body.
macro_rules! instruction {
    ($count:literal, $($line:expr),*) => {
        // SAFETY: it touches no memory, and only registers that the C ABI lets it. `measure` checks
        // that the processor has the instructions.
        cpu_of(|| unsafe {
            asm!("2:", $($line,)* "dec rcx", "jnz 2b", inout("rcx") TURNS => _, clobber_abi("C"), options(nostack))
        }) / (TURNS * $count) as f64
    };
}

/// Twelve chains, which is more than the multipliers' latency times their number.
macro_rules! twelve {
    ($line:literal) => {
        concat!(".irp n,0,1,2,3,4,5,6,7,8,9,10,11\n", $line, "\n.endr")
    };
}

fn clear_vectors() {
    // SAFETY: `measure` checks for AVX2, and the C ABI keeps no vector register.
    unsafe { asm!("vzeroall", clobber_abi("C")) }
}

pub fn measure(keys: &Keys) -> Processor {
    assert!(is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"), "this needs AVX2");
    let engine = Engine::chosen();
    let has_ifma = engine.name() == "avx512-ifma";
    let avx2 = Engine::available().find(|it| it.name() == "avx2").unwrap();
    let (peak, hot, even) = (keys.peak(), keys.even(31), keys.even(OPERATORS));
    let [mut on_peak, mut on_hot, mut on_even] =
        [&peak, &hot, &even].map(|votes| Checker::warm(engine, votes));
    let (mut in_small_calls, mut on_avx2) =
        (Checker::warm(engine, &peak), Checker::warm(avx2, &peak));
    let mut on_new = Checker::cold(engine, &even);
    let public = Vec::from_iter(hot.0[..16].iter().map(|it| &it.0));
    let signer = SecretKey::from_seed([1; 32]);
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[7; 32]).unwrap());
    let seal = |bytes: &mut [u8]| {
        _ = black_box(cipher.seal_in_place_separate_tag(
            Nonce::assume_unique_for_key([0; 12]),
            Aad::empty(),
            bytes,
        ))
    };
    let (mut record, mut copy, bytes) = (vec![1u8; 16384], vec![0u8; 65536], vec![1u8; 65536]);
    let each = |times: usize, work: &mut dyn FnMut()| {
        cpu_of(|| (0..times).for_each(|_| work())) / times as f64
    };
    let vector = |time: &dyn Fn() -> f64| {
        clear_vectors();
        let time = time();
        clear_vectors();
        time
    };
    let wide = |time: &dyn Fn() -> f64| if has_ifma { vector(time) } else { f64::NAN };

    let [
        cycle,
        scalar,
        fma,
        simple_256,
        ifma,
        simple_512,
        mixed,
        on_peak,
        on_hot,
        on_even,
        in_32,
        in_8,
        on_avx2,
        new_key,
        enrol_key,
        reference,
        receipt,
        aes,
        aes_call,
        sha256,
        copy,
        checksum,
    ] = race(
        300,
        [
            // A multiplication's latency is three cycles on every x86-64 of the last decade.
            &mut || instruction!(36, twelve!("imul rax, rax")),
            &mut || {
                instruction!(
                    72,
                    twelve!(
                        "add rax, rcx\n add rdx, rcx\n add rsi, rcx\n add rdi, rcx\n add r8, rcx\n add r9, rcx"
                    )
                )
            },
            &mut || vector(&|| instruction!(12, twelve!("vfmadd231pd ymm\\n, ymm14, ymm15"))),
            &mut || vector(&|| instruction!(12, twelve!("vpaddq ymm\\n, ymm14, ymm15"))),
            &mut || wide(&|| instruction!(12, twelve!("vpmadd52luq zmm\\n, zmm14, zmm15"))),
            &mut || wide(&|| instruction!(12, twelve!("vpaddq zmm\\n, zmm14, zmm15"))),
            &mut || {
                wide(&|| {
                    instruction!(
                        24,
                        twelve!("vpmadd52luq zmm\\n, zmm14, zmm15\n vpaddq zmm13, zmm14, zmm15")
                    )
                })
            },
            // The first call brings the code back into the cache.
            &mut || {
                on_peak.check(8);
                on_peak.check(CALL)
            },
            &mut || {
                on_hot.check(CALL);
                on_hot.check(CALL)
            },
            &mut || on_even.check(CALL),
            &mut || (0..8).map(|_| in_small_calls.check(32)).sum::<f64>() / 8.0,
            &mut {
                let mut checker = Checker::warm(engine, &hot);
                move || (0..16).map(|_| checker.check(8)).sum::<f64>() / 16.0
            },
            &mut || on_avx2.check(CALL),
            &mut || on_new.check(32),
            &mut || {
                each(1, &mut || _ = black_box(engine.are_enrollable(&public))) / public.len() as f64
            },
            &mut || each(4, &mut || assert!(hot.0[0].0.verify(&hot.0[0].1, &hot.0[0].2))),
            &mut || each(8, &mut || _ = black_box(signer.sign(&hot.0[0].1))),
            &mut || each(32, &mut || seal(&mut record)) / 16384.0,
            &mut || each(256, &mut || seal(&mut [0; 64])),
            &mut || each(128, &mut || _ = black_box(Hash::of(black_box(&bytes[..260])))) / 260.0,
            &mut || each(16, &mut || black_box(&mut copy).copy_from_slice(&bytes)) / 65536.0,
            &mut || {
                each(16, &mut || _ = black_box(xxhash_rust::xxh3::xxh3_64(black_box(&bytes))))
                    / 65536.0
            },
        ],
    );

    println!("\nProcessor");
    let a_cycle = |time: Spread| time.map(|us| cycle.median / us);
    let a_kilobyte = |time: Spread| time.map(|us| us * 1e6);
    row("clock", cycle.map(|us| 1e-3 / us), "GHz");
    row("scalar additions", a_cycle(scalar), "a cycle");
    row("AVX2: fused multiply-adds", a_cycle(fma), "a cycle");
    row("AVX2: additions", a_cycle(simple_256), "a cycle");
    if has_ifma {
        row("AVX-512: IFMA", a_cycle(ifma), "a cycle");
        row("AVX-512: additions", a_cycle(simple_512), "a cycle");
        row("AVX-512: one of each in turn", a_cycle(mixed), "a cycle");
    }
    row("AES-256-GCM, in records of 16 KiB", a_kilobyte(aes), "ns a KB");
    row("AES-256-GCM, a record of 64 bytes", aes_call.ns(), "ns");
    row("SHA-256 of an open", sha256.map(|us| us * 260e3), "ns");
    row("a copy within the second cache", a_kilobyte(copy), "ns a KB");
    row("xxh3", a_kilobyte(checksum), "ns a KB");

    println!("\nSignatures, on {}", engine.name());
    let least = |work: Work, pick: fn(Spread) -> f64| match has_ifma {
        true => work.multiplies(true) * pick(ifma) + HASH_INSTRUCTIONS / 8.0 * pick(simple_512),
        false => {
            work.multiplies(false) * pick(fma) + 2.0 * HASH_INSTRUCTIONS / 4.0 * pick(simple_256)
        }
    };
    let bound = |work| Spread {
        best: least(work, |it| it.best),
        median: least(work, |it| it.median),
        p99: 0.0,
    };
    for (name, work, time) in [
        ("31 keys", Work::WIDE, on_hot),
        ("a node's share of the peak", Work::PEAK, on_peak),
        ("60,000 keys, all as busy", Work::NARROW, on_even),
    ] {
        row(&format!("{name}, in calls of {CALL}"), time, "µs");
        let counts = format!(
            "{:.0} products, {:.0} squares, {:.1} KB of rows",
            work.products(),
            work.squares(),
            work.lines() * 0.064
        );
        row(
            &format!("  the multiplier: {counts}"),
            bound(work),
            &format!("µs; shipped is {:.1} times that", time.median / bound(work).median),
        );
        if has_ifma {
            row(
                "  all of its instructions, at the mixed rate",
                mixed.map(|us| us * work.instructions()),
                "µs",
            );
        }
    }
    row("the peak's keys, in calls of 32", in_32, "µs");
    row("31 keys, in calls of 8", in_8, "µs");
    row("the peak's keys, on avx2", on_avx2, "µs");
    row("a key's first signature, with its table", new_key, "µs");
    row("checking that a key may be enrolled", enrol_key, "µs");
    row("the reference, `verify_strict`", reference, "µs");
    row("signing a receipt", receipt, "µs");
    Processor {
        cycle: cycle.median,
        least_signature: bound(Work::PEAK).median,
        least_hot_signature: bound(Work::WIDE).median,
        signature: on_peak.median,
        hot_signature: on_hot.median,
        new_key: new_key.median,
        enrol_key: enrol_key.median,
        receipt: receipt.median,
        aes_byte: aes.median,
        sha256_byte: sha256.median,
        copy_byte: copy.median,
        checksum_byte: checksum.median,
    }
}
