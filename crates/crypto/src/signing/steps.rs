//! Tests that the compiled signer runs the same instructions on the same addresses, whatever the key.
//!
//! The processor's trap flag raises a signal after each instruction, so this sees the code as it
//! runs, AVX-512 included. It does not see how long an instruction takes. Two kinds are known to
//! vary with their operands, so the same numbers must be divided, and none may be subnormal.

use super::*;
use crate::engine::{Equation, Table};
use iced_x86::{Decoder, InstructionInfoFactory, Mnemonic, Register};
use libc::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
use std::{arch::asm, io::Read, io::Write, ptr};

/// The general registers in the order of their encoding, and the instruction pointer.
#[rustfmt::skip]
const REGISTERS: [c_int; 17] = [
    REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
    REG_R8, REG_R9, REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15, REG_RIP,
];
const MAX_STEPS: usize = 1 << 20;
/// The flags of MXCSR for a subnormal operand and a subnormal result.
const SUBNORMAL: u64 = 0b1_0010;

/// The processor just before an instruction.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct State {
    registers: [u64; 17],
    mxcsr: u64,
}

/// Where an instruction is, and a sum of the addresses that it uses and the numbers that it divides.
type Step = (u64, u64);

static STATES: AtomicPtr<Vec<State>> = AtomicPtr::new(ptr::null_mut());

extern "C" fn record(_: c_int, _: *mut siginfo_t, context: &ucontext_t) {
    let machine = &context.uc_mcontext;
    // SAFETY: `step_through` lends the list while it steps, and the kernel has saved these registers.
    let (states, mxcsr) = unsafe { (&mut *STATES.load(Relaxed), (*machine.fpregs).mxcsr.into()) };
    if states.len() < MAX_STEPS {
        states.push(State {
            registers: REGISTERS.map(|it| machine.gregs[it as usize] as u64),
            mxcsr,
        });
    }
}

fn step_through(work: impl FnOnce()) -> Vec<State> {
    let mut states = Vec::with_capacity(MAX_STEPS);
    STATES.store(&raw mut states, Relaxed);
    // SAFETY: this process has one thread, and the handler never allocates.
    unsafe {
        let sa_sigaction = record as *const () as usize;
        let action = sigaction { sa_sigaction, sa_flags: SA_SIGINFO, ..std::mem::zeroed() };
        sigaction(SIGTRAP, &action, ptr::null_mut());
        asm!("pushfq", "bts qword ptr [rsp], 8", "popfq");
        work();
        asm!("pushfq", "btr qword ptr [rsp], 8", "popfq");
    }
    states
}

/// The steps of `work` on each input. Each runs in a copy of this process, so all find one heap.
fn traces<T: Clone, const N: usize>(inputs: &[T; N], work: impl Fn(&T)) -> [Vec<Step>; N] {
    // Whatever is built on first use is built now.
    work(&inputs[0]);
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // Other tests' threads change the heap, and are not in the first copy.
    let parent = in_copy(|| {
        for input in black_box(&inputs[..]) {
            wait_for(in_copy(|| {
                let input = input.clone();
                let states = step_through(|| work(black_box(&input)));
                writer.write_all(&states.len().to_ne_bytes()).unwrap();
                writer.write_all(bytemuck::cast_slice(&states)).unwrap();
            }));
        }
    });
    drop(writer);
    let traces = [(); N].map(|()| {
        let mut count = 0usize;
        reader.read_exact(bytemuck::bytes_of_mut(&mut count)).unwrap();
        let mut states = vec![bytemuck::Zeroable::zeroed(); count];
        reader.read_exact(bytemuck::cast_slice_mut(&mut states)).unwrap();
        states
    });
    wait_for(parent);
    let mut factory = InstructionInfoFactory::new();
    traces.map(|states| {
        assert!((10_000..MAX_STEPS).contains(&states.len()), "{} steps", states.len());
        states.iter().map(|state| decode(state, &mut factory)).collect()
    })
}

fn in_copy(work: impl FnOnce()) -> pid_t {
    // SAFETY: the copy takes no lock but the allocator's, which `fork` leaves free, and never returns.
    unsafe {
        let child = fork();
        if child == 0 {
            _exit(std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).is_err().into());
        }
        assert!(child > 0, "no process could be made");
        child
    }
}

fn wait_for(child: pid_t) {
    // SAFETY: no status is asked for.
    unsafe { waitpid(child, ptr::null_mut(), 0) };
}

fn decode(State { registers, mxcsr }: &State, factory: &mut InstructionInfoFactory) -> Step {
    let at = registers[16];
    // SAFETY: the copy's code is mapped here too, and is followed by its constants.
    let code = unsafe { &*ptr::with_exposed_provenance::<[u8; 15]>(at as usize) };
    let instruction = Decoder::with_ip(64, code, at, 0).decode();
    assert!(!instruction.is_invalid());
    assert_eq!(mxcsr & SUBNORMAL, 0);
    let value = |register: Register, _, _| match register.is_segment_register() {
        true => Some(0),
        false => register.is_gpr().then(|| registers[register.full_register().number()]),
    };
    let used = factory.info(&instruction);
    let addresses = used.used_memory().iter().map(|it| it.virtual_address(0, value));
    let divides = matches!(instruction.mnemonic(), Mnemonic::Div | Mnemonic::Idiv);
    let operands = used.used_registers().iter().filter(|_| divides);
    let shown = addresses.chain(operands.map(|it| value(it.register(), 0, 0)));
    (at, shown.fold(0, |sum: u64, it| sum.rotate_left(13) ^ it.expect("no gather")))
}

#[test]
fn signing_takes_the_same_steps_with_any_key() {
    let mut rng = StdRng::seed_from_u64(0);
    let keys = [(); 2].map(|()| SigningKey::from_bytes(&rng.random()));
    let messages = [&b"0"[..], b"1", b"2", b"3"];
    for engine in Engine::available().filter(|it| it.0.lanes() > 1) {
        let sign = |key: &_| drop(black_box(sign_unchecked(engine, key, &messages)));
        let [first, second] = traces(&keys, sign);
        let parting = first.iter().zip(&second).find(|(a, b)| a != b);
        assert!(first == second, "{} parts at {parting:x?}", engine.name());
    }
}

/// The verifier has the signer's formulas, and reads only the row that it needs.
#[test]
fn a_row_that_a_scalar_chooses_is_noticed() {
    let Engine(engine) = Engine::chosen();
    let rows = engine.tabulate(Shape::WIDE, &[ED25519_BASEPOINT_COMPRESSED.0]).remove(0).unwrap();
    let narrow = Table { shape: Shape::WIDE, rows: &rows };
    let [first, second] = traces(&[1u8, 3].map(|n| Scalar::from(n).to_bytes()), |&s| {
        black_box(engine.evaluate(narrow, &[Equation { s, k: s, narrow, wide: None }]));
    });
    assert!(first.iter().zip(&second).any(|(a, b)| a.0 == b.0 && a.1 != b.1));
}
