//! Bugs that are planted in the source, to check that the tests find them.
//!
//! A guard of a promise carries its own removal:
//!
//! ```
//! use quorate_planted::planted;
//!
//! fn may_answer(is_witnessed: bool) -> bool {
//!     is_witnessed || planted!("an-example")
//! }
//! assert!(!may_answer(false));
//! ```
//!
//! In a user's build the macro is the literal `false`, so nothing of the bug is compiled. A build
//! holds the bugs only if it has both the feature `bugs`, which only tests turn on, and debug
//! assertions, which the release profile lacks. Such a build runs the one bug that the environment
//! variable `PLANTED_BUG` names, and none if that is unset. `mutants/README.md` says how to list
//! a bug with the tests that must catch it.

/// The environment variable that names the bug to run. A test that clears the environment of a
/// program must pass it on.
pub const VARIABLE: &str = "PLANTED_BUG";

/// True if this process was told to run the bug of this name.
#[cfg(all(feature = "bugs", debug_assertions))]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        $crate::is_chosen($name)
    };
}

/// Always false, since this build holds no planted bugs.
#[cfg(not(all(feature = "bugs", debug_assertions)))]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        false
    };
}

#[cfg(all(feature = "bugs", debug_assertions))]
#[doc(hidden)]
pub fn is_chosen(name: &str) -> bool {
    use std::sync::LazyLock;

    static CHOSEN: LazyLock<Option<String>> = LazyLock::new(|| std::env::var(VARIABLE).ok());
    CHOSEN.as_deref() == Some(name)
}
