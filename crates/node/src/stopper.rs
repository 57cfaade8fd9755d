//! The signals that stop a node. A thread of their own takes them, since the loop's may hang in the file system.

use std::io;
use std::time::Duration;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub fn signals() -> io::Result<[Signal; 2]> {
    Ok([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?])
}

pub async fn either([mut first, mut second]: [Signal; 2]) {
    tokio::select! {
        _ = first.recv() => {}
        _ = second.recv() => {}
    }
}

/// Ends the process if it outlives such a signal by `patience`. It logs nothing, since that may hang too.
pub fn start(patience: Duration) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let entered = runtime.enter();
    let stop = signals()?;
    drop(entered);
    std::thread::Builder::new().name("stopper".into()).spawn(move || {
        runtime.block_on(either(stop));
        // `quorate cluster start` looks for this name, and then waits for the process to end.
        _ = rustix::thread::set_name(c"stopping");
        std::thread::sleep(patience);
        std::process::exit(1)
    })?;
    leave_signals_to_other_threads();
    Ok(())
}

/// The kernel would otherwise keep a signal for this thread, however long it hangs.
#[allow(unsafe_code, reason = "no library that we use has this call")]
fn leave_signals_to_other_threads() {
    let mut set = std::mem::MaybeUninit::uninit();
    // SAFETY: the first call fills the set, and the others take only that and valid signals.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        libc::sigaddset(set.as_mut_ptr(), libc::SIGTERM);
        libc::sigaddset(set.as_mut_ptr(), libc::SIGINT);
        libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
    }
}
