//! The standard health service.

use super::SERVICE_NAME;
use crate::intake::Intake;
use futures_util::{StreamExt, stream};
use std::{sync::Arc, time::Duration};
use tonic::Status;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse, health_server};

/// How often a watch looks for a change.
const HEALTH_POLL: Duration = Duration::from_secs(1);

type Rpc<T> = Result<tonic::Response<T>, Status>;

/// Reports what `/readyz` does.
#[derive(Clone)]
pub(super) struct Health(pub Arc<Intake>);

impl Health {
    fn status(&self, service: &str) -> ServingStatus {
        match service {
            "" | SERVICE_NAME if self.0.is_ready() => ServingStatus::Serving,
            "" | SERVICE_NAME => ServingStatus::NotServing,
            _ => ServingStatus::ServiceUnknown,
        }
    }
}

#[tonic::async_trait]
impl health_server::Health for Health {
    async fn check(&self, request: tonic::Request<HealthCheckRequest>) -> Rpc<HealthCheckResponse> {
        match self.status(&request.get_ref().service) {
            ServingStatus::ServiceUnknown => Err(Status::not_found("no such service")),
            status => Ok(HealthCheckResponse { status: status.into() }.into()),
        }
    }

    type WatchStream = stream::BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn watch(&self, request: tonic::Request<HealthCheckRequest>) -> Rpc<Self::WatchStream> {
        let start = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(start, async |(health, service, last)| {
            loop {
                let status = health.status(&service);
                if Some(status) != last {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (health, service, Some(status))));
                }
                if health.0.responder.is_stopping() {
                    return None;
                }
                tokio::time::sleep(HEALTH_POLL).await;
            }
        });
        Ok(changes.boxed().into())
    }
}
