//! The read-only web console: static files that read the same routes as any other client.

use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::{Router, routing::get};

/// Only the console's own files run, and even they cannot turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! asset {
    ($name:literal, $kind:expr) => {
        (concat!("/console/", $name), $kind, include_str!(concat!("../../console/", $name)))
    };
}

/// Path, content type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    asset!("icon.svg", "image/svg+xml"),
    asset!("style.css", "text/css; charset=utf-8"),
    asset!("addresses.js", SCRIPT),
    asset!("alarms.js", SCRIPT),
    asset!("api.js", SCRIPT),
    asset!("changes.js", SCRIPT),
    asset!("committee.js", SCRIPT),
    asset!("committees.js", SCRIPT),
    asset!("decision.js", SCRIPT),
    asset!("dom.js", SCRIPT),
    asset!("epochs.js", SCRIPT),
    asset!("fleet.js", SCRIPT),
    asset!("format.js", SCRIPT),
    asset!("found.js", SCRIPT),
    asset!("history.js", SCRIPT),
    asset!("holds.js", SCRIPT),
    asset!("inbox.js", SCRIPT),
    asset!("items.js", SCRIPT),
    asset!("keys.js", SCRIPT),
    asset!("lists.js", SCRIPT),
    asset!("lookup.js", SCRIPT),
    asset!("main.js", SCRIPT),
    asset!("members.js", SCRIPT),
    asset!("past.js", SCRIPT),
    asset!("patch.js", SCRIPT),
    asset!("payload.js", SCRIPT),
    asset!("place.js", SCRIPT),
    asset!("proposal.js", SCRIPT),
    asset!("reports.js", SCRIPT),
    asset!("rules.js", SCRIPT),
    asset!("unknown.js", SCRIPT),
];

pub(super) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(path, kind, content)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
