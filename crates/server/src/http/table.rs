//! A route is declared once, and gives both its handler and its part of the OpenAPI description.

use super::body::{parse, parse_json, parse_parameters, read};
use super::problem::Problem;
use super::streams::EVENT_STREAM;
use super::{App, Caller, Shared, batch, json};
use crate::credential::Grant;
use crate::intake::Decoded;
use crate::unaware::Awareness;
use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{self, Extension, RawPathParams, RawQuery, State};
use axum::http::HeaderMap;
use axum::http::{HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Router, routing};
use quorate_api::json::{BatchAnswer, BatchRequest, ReplyBody};
use quorate_api::{ErrorBody, MAX_BATCH_REQUESTS};
use quorate_protocol::{Refusal, Request};
use schemars::transform::{RecursiveTransform, Transform};
use schemars::{JsonSchema, Schema, SchemaGenerator, generate::SchemaSettings};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::ops::ControlFlow;
use std::sync::Arc;

const SERVED_BY: HeaderName = HeaderName::from_static("quorate-served-by");

/// A route's name for generated clients, its path, and what it does.
#[derive(Clone, Copy)]
pub(super) struct Route(pub &'static str, pub &'static str, pub &'static str);

type Describe = fn(&mut SchemaGenerator) -> Schema;

enum Input {
    Parameters(Describe),
    Body(Describe),
    /// Parameters, to which the reply is a stream of events.
    Stream(Describe),
}

#[derive(Default)]
pub(super) struct Table {
    router: Router<Arc<Shared>>,
    operations: Vec<(Route, Input, Describe)>,
}

impl Table {
    /// A `GET` whose path and query make a `P`, and whose reply is an `R`.
    pub fn get<P, R>(self, route: Route, request: fn(P) -> Request) -> Self
    where
        P: DeserializeOwned + JsonSchema + 'static,
        R: JsonSchema,
    {
        type Path = Result<RawPathParams, RawPathParamsRejection>;
        let handler = move |State(app): App,
                            Extension(grant): Caller,
                            headers: HeaderMap,
                            path: Path,
                            RawQuery(query): RawQuery| {
            let parameters = path
                .map_err(Refusal::invalid)
                .and_then(|path| parse_parameters(&path, query.as_deref().unwrap_or_default()));
            let decoded = parameters.map(request);
            async move { answer(&app, &grant, Awareness::of(&headers), decoded).await }
        };
        self.add::<R>(route, Input::Parameters(P::json_schema), routing::get(handler))
    }

    /// A `POST` whose body is a `B`, and whose reply is an `R`.
    pub fn post<B, R>(self, route: Route, request: fn(B) -> Request) -> Self
    where
        B: DeserializeOwned + JsonSchema + 'static,
        R: JsonSchema,
    {
        let handler = move |State(app): App, Extension(grant): Caller, call: extract::Request| async move {
            let (body, _share) = read(call, &app.gauges.body_bytes, &grant).await?;
            let decoded = parse(body, &grant, move |text| parse_json(text).map(request)).await?;
            Ok::<_, Problem>(answer(&app, &grant, Awareness::UNSAID, decoded).await)
        };
        self.add::<R>(
            route,
            Input::Body(SchemaGenerator::subschema_for::<B>),
            routing::post(handler),
        )
    }

    /// A `GET` whose query makes a `P`, and whose handler makes an `R` from several requests.
    pub fn gather<P: JsonSchema, R: JsonSchema>(
        self,
        route: Route,
        handler: routing::MethodRouter<Arc<Shared>>,
    ) -> Self {
        self.add::<R>(route, Input::Parameters(P::json_schema), handler)
    }

    /// A `GET` whose query makes a `P`, and whose reply is server-sent events that each hold an `R`.
    pub fn stream<P: JsonSchema, R: JsonSchema>(
        self,
        route: Route,
        handler: routing::MethodRouter<Arc<Shared>>,
    ) -> Self {
        self.add::<R>(route, Input::Stream(P::json_schema), handler)
    }

    pub fn batch(self, route: Route) -> Self {
        let body = Input::Body(|generator| {
            let mut list = generator.subschema_for::<Vec<BatchRequest>>();
            list.insert("maxItems".into(), MAX_BATCH_REQUESTS.into());
            list
        });
        self.add::<Vec<BatchAnswer>>(route, body, routing::post(batch::answer))
    }

    fn add<R: JsonSchema>(
        mut self,
        route: Route,
        input: Input,
        handler: routing::MethodRouter<Arc<Shared>>,
    ) -> Self {
        self.router = self.router.route(route.1, handler);
        self.operations.push((route, input, SchemaGenerator::subschema_for::<R>));
        self
    }

    pub fn into_router(self) -> Router<Arc<Shared>> {
        self.router
    }

    /// The OpenAPI description.
    pub fn describe(self) -> Value {
        let mut generator = SchemaSettings::draft2020_12()
            .with(|settings| settings.definitions_path = "/components/schemas".into())
            .with_transform(RecursiveTransform(bound_integer))
            .into_generator();
        let content = |schema: Schema| json!({"application/json": {"schema": schema}});
        let error = content(generator.subschema_for::<ErrorBody>());
        let mut paths = json!({});
        for (Route(name, path, summary), input, reply) in self.operations {
            let done = match (&input, reply(&mut generator)) {
                (Input::Stream(_), event) => json!({
                    "description": "The `data` of each event is JSON of this schema.",
                    "content": {EVENT_STREAM: {"schema": event}},
                }),
                (_, reply) => json!({"description": "Done.", "content": content(reply)}),
            };
            let mut operation = json!({
                "operationId": name,
                "summary": summary,
                "responses": {
                    "200": done,
                    "4XX": {"description": "Refused, with no effect.", "content": error},
                    "503": {"description": "Unknown: send it again.", "content": error},
                },
            });
            let method = match input {
                Input::Parameters(describe) | Input::Stream(describe) => {
                    let mut structure = describe(&mut generator);
                    RecursiveTransform(bound_integer).transform(&mut structure);
                    operation["parameters"] = parameters(path, &structure);
                    "get"
                }
                Input::Body(describe) => {
                    let content = content(describe(&mut generator));
                    operation["requestBody"] = json!({"required": true, "content": content});
                    "post"
                }
            };
            paths[path][method] = operation;
        }
        json!({
            "openapi": "3.1.0",
            "info": {"title": "Quorate", "version": "1"},
            "paths": paths,
            "security": [{}, {"token": []}],
            "components": {
                "schemas": generator.take_definitions(true),
                "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            },
        })
    }
}

/// Says as a maximum what `schemars` says only as a format, which validators ignore.
fn bound_integer(schema: &mut Schema) {
    let maximum = match schema.get("format").and_then(Value::as_str) {
        Some("uint32") => u32::MAX.into(),
        Some("uint64") => u64::MAX,
        _ => return,
    };
    schema.ensure_object().entry("maximum").or_insert(maximum.into());
}

fn parameters(path: &str, structure: &Schema) -> Value {
    let fields = structure.get("properties").and_then(Value::as_object).into_iter().flatten();
    let required = structure.get("required").and_then(Value::as_array);
    let parameter = |(name, schema): (&String, &Value)| {
        let in_path = path.contains(&format!("{{{name}}}"));
        let place = if in_path { "path" } else { "query" };
        let is_required = required.is_some_and(|all| all.contains(&json!(name)));
        json!({"name": name, "in": place, "required": is_required, "schema": schema})
    };
    fields.map(parameter).collect()
}

async fn answer(
    app: &Shared,
    grant: &Arc<Grant>,
    awareness: Awareness,
    request: Decoded,
) -> Response {
    let mut responses = app.intake.call_many(grant, vec![request]).await;
    let bytes = responses.unread();
    let at_once = grant.account.work_on(bytes, move || {
        let mut response = responses.next().expect("there is one");
        match awareness.adapt_at_once(&mut response.answer) {
            true => ControlFlow::Break(encode(response)),
            false => ControlFlow::Continue(response),
        }
    });
    let encoded = async {
        match at_once.await? {
            ControlFlow::Break(encoded) => Ok(encoded),
            ControlFlow::Continue(mut response) => {
                awareness.adapt(&app.intake, grant, &mut response.answer).await;
                grant.account.work_on(bytes, move || encode(response)).await
            }
        }
    };
    encoded.await.unwrap_or_else(|why| Problem::of(why).into_response())
}

fn encode(
    quorate_protocol::Response { answer, served_by }: quorate_protocol::Response,
) -> Response {
    let mut response = match answer {
        Ok(reply) => json(StatusCode::OK, &ReplyBody::from(reply)),
        Err(failure) => Problem::of(failure).into_response(),
    };
    response.headers_mut().insert(SERVED_BY, served_by.into());
    response
}
