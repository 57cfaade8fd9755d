//! The HTTP side: JSON routes under `/v1`, their description, probes, metrics and the console.

mod backup;
mod batch;
mod body;
mod console;
mod problem;
mod proposals;
mod routes;
mod streams;
mod table;

use crate::credential::Grant;
use crate::inbox::Inboxes;
use crate::intake::Intake;
use crate::metrics::{self, Gauges};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router, body::Body, extract::State, routing::get};
use problem::Problem;
use serde::Serialize;
use std::sync::{Arc, LazyLock};

pub(crate) use problem::denial;
pub(crate) use streams::turn_away;

struct Shared {
    intake: Arc<Intake>,
    inboxes: Arc<Inboxes>,
    gauges: Arc<Gauges>,
}

type App = State<Arc<Shared>>;
type Caller = Extension<Arc<Grant>>;

pub(crate) fn router(intake: Arc<Intake>, inboxes: Arc<Inboxes>, gauges: Arc<Gauges>) -> Router {
    routes::table()
        .into_router()
        .merge(console::router())
        .route("/openapi.json", get(async || json(StatusCode::OK, &*DESCRIPTION)))
        .route("/backup", axum::routing::post(backup::backup))
        .route("/backup/{shard}", get(backup::progress))
        .route("/access", get(backup::access))
        .route("/healthz", get(async || "up\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(metrics_page))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, "no_such_route", ROUTES_HINT))
        .method_not_allowed_fallback(async || {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", ROUTES_HINT)
        })
        .with_state(Arc::new(Shared { intake, inboxes, gauges }))
}

static DESCRIPTION: LazyLock<serde_json::Value> = LazyLock::new(|| routes::table().describe());

const ROUTES_HINT: &str = "no route has this method and path; /openapi.json lists them";

async fn readiness(State(app): App) -> (StatusCode, &'static str) {
    if app.intake.is_ready() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

async fn metrics_page(
    State(app): App,
    Extension(grant): Caller,
) -> Result<impl IntoResponse, Problem> {
    grant.permit_metrics().map_err(Problem::of)?;
    let text_format = [(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")];
    Ok((text_format, metrics::page(&app.intake, &app.gauges)))
}

fn json(status: StatusCode, body: &impl Serialize) -> Response {
    let mut bytes = serde_json::to_vec(body).expect("replies have string keys only");
    bytes.push(b'\n');
    encoded_json(status, bytes.into())
}

/// No cache may keep an answer, or it could show an epoch older than one already reported.
fn encoded_json(status: StatusCode, body: Body) -> Response {
    let headers = [
        (CONTENT_TYPE, HeaderValue::from_static("application/json")),
        (CACHE_CONTROL, HeaderValue::from_static("no-store")),
        (X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    ];
    (status, headers, body).into_response()
}
