//! The mark for the test of an open bug that needs a race. Any other open bug's test takes `#[should_panic(expected = …)]`.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Passes if `test` loses its race, or fails with a message that holds `reason`. Any other failure is passed on.
#[allow(dead_code, reason = "at times no such bug is open")]
pub fn may_fail_with(reason: &str, test: impl FnOnce()) {
    let Err(panic) = catch_unwind(AssertUnwindSafe(test)) else { return };
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(panic.downcast_ref::<&str>().copied());
    if !message.is_some_and(|message| message.contains(reason)) {
        resume_unwind(panic);
    }
}
