//! One store, by way of the `object_store` crate, with calls that block.

use crate::Store;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AwsCredential, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, RetryConfig, StaticCredentialProvider,
};
use quorate_shelf::Objects;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{self, Runtime};

/// Calls to a directory that hangs keep their threads, so there is a limit to those.
const MOST_THREADS: usize = 16;

pub struct Bucket {
    place: Place,
    /// Taken only when it is dropped.
    runtime: Option<Runtime>,
}

#[derive(Clone)]
enum Place {
    /// It is opened for each call, so that a directory which has gone is a failure and not an empty store.
    Directory(PathBuf),
    Service(Arc<dyn ObjectStore>),
}

/// Gives the library a client that goes only where it is told.
#[derive(Debug)]
struct Connector(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

impl Place {
    fn of(store: &Store) -> Result<Self> {
        let Store::S3 { endpoint, bucket, region, access_key_id, secret_file } = store else {
            let Store::Directory { path } = store else { unreachable!("there are two kinds") };
            return Ok(Self::Directory(path.clone()));
        };
        let url = reqwest::Url::parse(endpoint).context("its endpoint is not a URL")?;
        ensure!(
            ["http", "https"].contains(&url.scheme()),
            "its endpoint must begin with https:// or http://"
        );
        let secret_key = quorate_keys::read_text(secret_file)?.trim().to_owned();
        // The library panics on a value that cannot stand in a header.
        let is_plain = |it: &&String| !it.is_empty() && it.bytes().all(|it| it.is_ascii_graphic());
        ensure!(
            [bucket, region, access_key_id].iter().all(is_plain) && !secret_key.is_empty(),
            "its bucket, region, access_key_id and secret must not be empty, and the first three must be ASCII without spaces"
        );
        let mut authorities = rustls::RootCertStore::empty();
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let client = reqwest::Client::builder()
            .use_preconfigured_tls(quorate_client::tls_trusting(authorities))
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .http1_only();
        let credential = AwsCredential { key_id: access_key_id.clone(), secret_key, token: None };
        // Without an endpoint or credentials, the builder would choose some of its own.
        let service = AmazonS3Builder::new()
            .with_endpoint(url)
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_bucket_name(bucket)
            .with_region(region)
            .with_http_connector(Connector(client.build()?))
            // A bucket with Object Lock takes no object without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_disable_bulk_delete(true)
            // One more try gets past a connection that the service has closed. The caller does the rest.
            .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() });
        Ok(Self::Service(Arc::new(service.build()?)))
    }

    async fn open(self) -> object_store::Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Service(service) => Ok(service),
            Self::Directory(path) => {
                let opened = tokio::task::spawn_blocking(|| LocalFileSystem::new_with_prefix(path));
                Ok(Arc::new(opened.await??.with_fsync(true)))
            }
        }
    }
}

impl Bucket {
    pub fn new(store: &Store) -> Result<Self> {
        let place = Place::of(store)?;
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(MOST_THREADS)
            .thread_name("shelf-store")
            .build()?;
        Ok(Self { place, runtime: Some(runtime) })
    }

    fn call<T>(
        &self,
        patience: Duration,
        work: impl AsyncFnOnce(&dyn ObjectStore) -> object_store::Result<T>,
    ) -> io::Result<T> {
        let work = async { work(&*self.place.clone().open().await?).await };
        let runtime = self.runtime.as_ref().expect("it has not been dropped");
        Ok(runtime.block_on(async { tokio::time::timeout(patience, work).await })??)
    }
}

fn unless_absent<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl Objects for Bucket {
    fn put(&self, name: &str, object: Bytes, patience: Duration) -> io::Result<()> {
        self.call(patience, async |it| it.put(&name.into(), object.into()).await.map(drop))
    }

    fn get(&self, name: &str, range: Range<u64>, patience: Duration) -> io::Result<Option<Bytes>> {
        self.call(patience, async |it| {
            let (name, start) = (name.into(), range.start);
            match unless_absent(it.get_range(&name, range).await) {
                // The library fails a range that begins past the end, with no error of its own. Such an
                // object has been cut short, and must not pass for a store that does not answer.
                Err(_) if it.head(&name).await.is_ok_and(|it| it.size <= start) => {
                    Ok(Some(Bytes::new()))
                }
                result => result,
            }
        })
    }

    fn delete(&self, name: &str, patience: Duration) -> io::Result<()> {
        self.call(patience, async |it| unless_absent(it.delete(&name.into()).await).map(drop))
    }
}

/// A call that hangs must not keep a node from stopping.
impl Drop for Bucket {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_that_was_cut_short_gives_as_much_as_it_has() {
        let directory = tempfile::tempdir().unwrap();
        let bucket = Bucket::new(&Store::Directory { path: directory.path().into() }).unwrap();
        let patience = Duration::from_secs(60);
        for (object, range, part) in [("", 0..9, ""), ("abc", 3..9, ""), ("abc", 1..9, "bc")] {
            bucket.put("pack", object.into(), patience).unwrap();
            assert_eq!(bucket.get("pack", range, patience).unwrap(), Some(part.into()));
        }
        assert_eq!(bucket.get("absent", 0..9, patience).unwrap(), None);
    }
}
