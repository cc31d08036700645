//! Deletes objects from an S3-compatible bucket for good, whether or not it keeps versions.

use std::time::Duration;

use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use object_store::{Error, ObjectStoreExt, Result};
use reqwest::{Method, StatusCode};

const SIGNATURE_LIFETIME: Duration = Duration::from_mins(15);

/// The part of a bucket below `prefix`.
#[derive(Clone)]
pub(super) struct Bucket {
    pub store: AmazonS3,
    pub client: HttpClient,
    pub prefix: Path,
}

fn build_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "S3", source: source.into() }
}

impl Bucket {
    pub fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    /// Deletes every version of the object `name`, and fails with [`Error::NotFound`] after the last.
    /// A deletion without a version ID would only hide them behind a delete marker.
    pub async fn delete_object(&self, name: &str) -> Result<()> {
        let (path, mut deleted_version) = (self.get_path(name), None);
        while let Some(version) = self.store.head(&path).await?.version {
            if deleted_version.as_ref() == Some(&version) {
                return Err(build_error(format!("version {version} of {path} is still there")));
            }
            match self.delete_version(&path, &version).await? {
                // Some stores state a version ID and keep no versions.
                StatusCode::NOT_IMPLEMENTED => break,
                status if status.is_success() || status == StatusCode::NOT_FOUND => {}
                status => {
                    return Err(build_error(format!(
                        "deleting version {version} of {path} returned {status}; in a versioned \
                         bucket, the key needs s3:DeleteObjectVersion"
                    )));
                }
            }
            deleted_version = Some(version);
        }
        self.store.delete(&path).await
    }

    async fn delete_version(&self, path: &Path, version: &str) -> Result<StatusCode> {
        let options = SignedUrlOptions::new().with_query([("versionId", version)]);
        let url = self.store.signed_url_opts(Method::DELETE, path, SIGNATURE_LIFETIME, &options);
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = Method::DELETE;
        *request.uri_mut() = url.await?.as_str().parse().map_err(build_error)?;
        Ok(self.client.execute(request).await.map_err(build_error)?.status())
    }
}
