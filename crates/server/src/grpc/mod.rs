//! The gRPC services: Quorate, health and reflection.

mod exchange;
mod framing;
mod health;

use crate::body::{self, Unread};
use crate::credential::Grant;
use crate::inbox::{Batch, Form, Inboxes};
use crate::intake::Intake;
use crate::meter::Meter;
use crate::metrics::Gauges;
use crate::room::Job;
use crate::unaware::Awareness;
use axum::{body::Body, extract::Request, response::Response};
use bytes::Bytes;
use exchange::Exchange;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Limited};
use prost::Message;
use quorate_api::{
    MAX_MESSAGE_BYTES, Wire, batch_notice, batched_notice_bytes, code, decode_inbox_query,
    decode_request, grpc_code, pb,
};
use quorate_protocol::{Failure, Unknown};
use std::sync::Arc;
use tonic::{Status, metadata::MetadataValue, service::Routes};
use tonic_health::pb::health_server::HealthServer;
use tower::ServiceExt;

const SERVICE_NAME: &str = "quorate.v1.Quorate";
/// A health check needs no token, so it may make the node hold next to nothing.
const MAX_HEALTH_BYTES: usize = 1024;
/// All that a call to health or reflection may send.
const MAX_STANDARD_BYTES: usize = 16 << 10;
/// What tonic holds for such a call: a buffer each way, and for reflection a few copies of the descriptors.
const HEALTH_HOLDS: usize = 2 * MAX_STANDARD_BYTES;
const REFLECTION_HOLDS: usize = HEALTH_HOLDS + 4 * pb::DESCRIPTORS.len();

pub(crate) struct Services {
    intake: Arc<Intake>,
    inboxes: Arc<Inboxes>,
    gauges: Arc<Gauges>,
    standard: Routes,
}

pub(crate) fn status(failure: impl Into<Failure>) -> Status {
    let failure = failure.into();
    Status::new(grpc_code(&failure), failure.to_string())
}

impl Services {
    pub fn new(intake: Arc<Intake>, inboxes: Arc<Inboxes>, gauges: Arc<Gauges>) -> Self {
        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(pb::DESCRIPTORS)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let [v1, v1alpha] = [reflection(), reflection()];
        let v1 = v1.build_v1().expect("the descriptors were compiled in");
        let v1alpha = v1alpha.build_v1alpha().expect("the descriptors were compiled in");
        let health = HealthServer::new(health::Health(intake.clone()));
        let standard = Routes::new(health.max_decoding_message_size(MAX_HEALTH_BYTES))
            .add_service(v1.max_decoding_message_size(MAX_HEALTH_BYTES))
            .add_service(v1alpha.max_decoding_message_size(MAX_HEALTH_BYTES))
            .prepare();
        Self { intake, inboxes, gauges, standard }
    }

    pub async fn serve(&self, call: Request, meter: Arc<Meter>) -> Response {
        let grant = call.extensions().get::<Arc<Grant>>().cloned();
        let method =
            call.uri().path().strip_prefix("/").and_then(|it| it.strip_prefix(SERVICE_NAME));
        let awareness = Awareness::of(call.headers());
        let served = match (method, grant) {
            (Some("/Call"), Some(grant)) => {
                self.call(&grant, awareness, { call }.into_body()).await
            }
            (Some("/Inbox"), Some(grant)) => self.inbox(&grant, { call }.into_body()).await,
            (Some("/Exchange"), Some(grant)) => {
                let (intake, streams) = (self.intake.clone(), &self.gauges.streams);
                Exchange::open(intake, streams, grant, meter, awareness, call.into_body())
                    .map(framing::respond)
            }
            _ => Ok(Box::pin(self.serve_standard(call, meter)).await),
        };
        served.unwrap_or_else(Status::into_http)
    }

    async fn serve_standard(&self, call: Request, meter: Arc<Meter>) -> Response {
        let is_reflection = call.uri().path().starts_with("/grpc.reflection.");
        let held = meter.hold(if is_reflection { REFLECTION_HOLDS } else { HEALTH_HOLDS });
        let call = call.map(|body| Limited::new(body, MAX_STANDARD_BYTES));
        let Ok(response) = self.standard.clone().oneshot(call).await;
        response.map(|body| Body::new(body.inspect_frame(move |_| _ = &held)))
    }

    /// The one message of a call. It shares the budget of HTTP's bodies, until the job is dropped.
    async fn read(&self, grant: &Grant, body: Body) -> Result<(Bytes, Job), Status> {
        let most = framing::HEAD_BYTES + MAX_MESSAGE_BYTES;
        match body::read(body, most, &self.gauges.body_bytes, grant).await {
            Ok((bytes, share)) => Ok((framing::only(bytes)?, share)),
            Err(why @ Unread::TooLarge) => Err(Status::out_of_range(why.to_string())),
            Err(Unread::OverQuota(refusal)) => Err(status(refusal)),
            Err(why) => Err(Status::unavailable(why.to_string())),
        }
    }

    async fn call(
        &self,
        grant: &Arc<Grant>,
        awareness: Awareness,
        body: Body,
    ) -> Result<Response, Status> {
        let (message, _share) = self.read(grant, body).await?;
        let decoded = body::parse(message, grant, decode_request).await.map_err(status)?;
        let mut response = self.intake.call(grant, decoded).await;
        awareness.adapt(&self.intake, grant, &mut response.answer).await;
        let wire: pb::Response = response.to_wire();
        let Err(failure) = response.answer else {
            let reply = framing::encode(&wire);
            return Ok(framing::respond(stream::iter([Ok(reply)])));
        };
        let code = MetadataValue::from_static(code(&failure));
        let mut status = status(failure);
        let trailers = status.metadata_mut();
        trailers.insert("quorate-code", code);
        trailers
            .insert_bin("quorate-response-bin", MetadataValue::from_bytes(&wire.encode_to_vec()));
        Err(status)
    }

    async fn inbox(&self, grant: &Arc<Grant>, body: Body) -> Result<Response, Status> {
        let (message, _share) = self.read(grant, body).await?;
        let query = body::parse(message, grant, decode_inbox_query).await.map_err(status)?;
        let pb::InboxQuery { keys, shards, references: _, rejoin } = query.map_err(status)?;
        let keys = Wire::from_wire(keys);
        let keys = keys.map_err(|why| Status::invalid_argument(format!("keys: {why}")))?;
        let batches = self.inboxes.follow(grant, keys, shards, Form::Protobuf, rejoin);
        let encode = |batch: Result<Batch, Unknown>| {
            let batch = batch.map_err(status)?;
            let length = batch.notices().map(|it| batched_notice_bytes(it)).sum();
            Ok(framing::write(length, |to| batch.notices().for_each(|it| batch_notice(it, to))))
        };
        Ok(framing::respond(batches.await.map_err(status)?.map(encode)))
    }
}
