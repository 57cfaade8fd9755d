//! SHA-512 (FIPS 180-4) of one transcript in each lane.

use super::lanes::{Lanes, MAX_LANES, Word};
use crate::engine::{Bytes, Transcript};

const BLOCK_BYTES: usize = 128;
type Block = [Bytes; 4];

#[inline(always)]
pub fn digests<L: Lanes>(cpu: L, transcripts: &[Transcript<'_>]) -> Vec<[u8; 64]> {
    let mut digests = Vec::with_capacity(transcripts.len());
    let mut blocks = [Block::default(); MAX_LANES];
    for group in transcripts.chunks(L::LANES) {
        let mut state = [cpu.splat(0); 8];
        for (word, initial) in state.iter_mut().zip(INITIAL) {
            *word = cpu.splat(initial);
        }
        for index in 0..group.iter().map(block_count).max().unwrap_or(0) {
            let mut unfinished = 0;
            for (lane, transcript) in group.iter().enumerate() {
                if index < block_count(transcript) {
                    write_block(transcript, index, &mut blocks[lane]);
                    unfinished |= 1 << lane;
                }
            }
            let mixed = compress(cpu, state, &blocks);
            for (word, mixed) in state.iter_mut().zip(mixed) {
                *word = word.unless(unfinished, *word + mixed);
            }
        }
        let halves = state.as_chunks().0;
        let (first, second) = (cpu.store(swap_bytes(halves[0])), cpu.store(swap_bytes(halves[1])));
        for lane in 0..group.len() {
            let mut digest = [0; 64];
            digest.copy_from_slice([first[lane], second[lane]].as_flattened());
            digests.push(digest);
        }
    }
    digests
}

/// The 80 rounds, without the final addition to the state.
#[inline(always)]
fn compress<L: Lanes>(
    cpu: L,
    mut state: [L::Word; 8],
    blocks: &[Block; MAX_LANES],
) -> [L::Word; 8] {
    let mut schedule = unrolled!(4, |i| swap_bytes(cpu.load(|lane| &blocks[lane][i])));
    let w = schedule.as_flattened_mut();
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Unrolled, so that the schedule and the state stay in registers.
        macro_rules! rounds {
            ($($i:literal)*) => {$(
                if pass > 0 {
                    let (x, y) = (w[($i + 1) % 16], w[($i + 14) % 16]);
                    let s0 = rotate(x, 1) ^ rotate(x, 8) ^ x >> 7;
                    let s1 = rotate(y, 19) ^ rotate(y, 61) ^ y >> 6;
                    w[$i] = w[$i] + s0 + w[($i + 9) % 16] + s1;
                }
                state = round(state, w[$i] + cpu.splat(constants[$i]));
            )*};
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    state
}

#[inline(always)]
fn round<W: Word>([a, b, c, d, e, f, g, h]: [W; 8], input: W) -> [W; 8] {
    let s0 = rotate(a, 28) ^ rotate(a, 34) ^ rotate(a, 39);
    let s1 = rotate(e, 14) ^ rotate(e, 18) ^ rotate(e, 41);
    let (choice, majority) = (g ^ (e & (f ^ g)), b ^ ((a ^ b) & (b ^ c)));
    let t1 = h + input + choice + s1;
    [t1 + s0 + majority, a, b, c, d + t1, e, f, g]
}

#[inline(always)]
fn rotate<W: Word>(word: W, bits: usize) -> W {
    word >> bits | word << (64 - bits)
}

#[inline(always)]
fn swap_bytes<W: Word>(words: [W; 4]) -> [W; 4] {
    unrolled!(4, |i| words[i].swap_bytes())
}

/// R and the key, the message, one byte of padding at least, and a 16-byte length.
fn block_count(transcript: &Transcript<'_>) -> usize {
    (64 + transcript.message.len() + 1 + 16).div_ceil(BLOCK_BYTES)
}

#[inline]
fn write_block(transcript: &Transcript<'_>, index: usize, block: &mut Block) {
    let Transcript { r, key, message } = *transcript;
    *block = if index == 0 { [*r, *key, [0; 32], [0; 32]] } else { Block::default() };
    let bytes = block.as_flattened_mut();
    let (room, taken) =
        if index == 0 { (&mut bytes[64..], 0) } else { (&mut *bytes, index * BLOCK_BYTES - 64) };
    if let Some(rest) = message.get(taken..) {
        let length = rest.len().min(room.len());
        room[..length].copy_from_slice(&rest[..length]);
        if let Some(end) = room.get_mut(length) {
            *end = 0x80;
        }
    }
    if index + 1 == block_count(transcript) {
        let bits = (64 + message.len() as u128) * 8;
        bytes[BLOCK_BYTES - 16..].copy_from_slice(&bits.to_be_bytes());
    }
}

#[rustfmt::skip]
const INITIAL: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];
