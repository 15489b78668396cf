//! The implemented operations. Each has a row in [`super::parameters`].

use async_trait::async_trait;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result};

use super::Backend;
use super::deletion::{plan_deletion, plan_deletions};

type Reply<T> = S3Result<S3Response<T>>;

fn build_empty_response<I, T: Default>(_: I) -> S3Response<T> {
    S3Response::new(T::default())
}

#[async_trait]
impl S3 for Backend {
    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let session = self.open_session(&request).await?;
        session.list_buckets(request.input).await.map(S3Response::new)
    }

    async fn create_bucket(&self, request: S3Request<CreateBucketInput>) -> Reply<CreateBucketOutput> {
        let session = self.open_session(&request).await?;
        session.create_bucket(&request.input.bucket).await.map(build_empty_response)
    }

    async fn delete_bucket(&self, request: S3Request<DeleteBucketInput>) -> Reply<DeleteBucketOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.delete_bucket(&request.input.bucket).await.map(build_empty_response)
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        self.open_bucket(&request, &request.input.bucket).await.map(build_empty_response)
    }

    async fn get_bucket_location(&self, request: S3Request<GetBucketLocationInput>) -> Reply<GetBucketLocationOutput> {
        self.open_bucket(&request, &request.input.bucket).await.map(build_empty_response)
    }

    /// rclone asks before it empties a bucket. Versioning is never enabled.
    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        self.open_bucket(&request, &request.input.bucket).await.map(build_empty_response)
    }

    async fn get_bucket_encryption(
        &self,
        request: S3Request<GetBucketEncryptionInput>,
    ) -> Reply<GetBucketEncryptionOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.get_bucket_encryption(&request.input.bucket).map(S3Response::new)
    }

    async fn put_bucket_encryption(
        &self,
        request: S3Request<PutBucketEncryptionInput>,
    ) -> Reply<PutBucketEncryptionOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.put_bucket_encryption(&request.input).map(build_empty_response)
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.list_objects(request.input).await.map(S3Response::new)
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Reply<ListObjectsV2Output> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.list_objects_v2(request.input).await.map(S3Response::new)
    }

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.list_object_versions(request.input).await.map(S3Response::new)
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        self.open_session(&request).await?.get_object(request).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        self.open_session(&request).await?.head_object(request).await
    }

    /// The AWS CLI asks before it copies a large object. No object has tags.
    async fn get_object_tagging(&self, request: S3Request<GetObjectTaggingInput>) -> Reply<GetObjectTaggingOutput> {
        let session = self.open_session(&request).await?;
        let GetObjectTaggingInput { bucket, key, version_id, .. } = &request.input;
        session.get_entry(bucket, key, version_id.as_deref()).await.map(build_empty_response)
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let reserved = self.reserve_write(&request, &request.input.bucket, &request.input.key)?;
        self.open_bucket_to_write(&request, &request.input.bucket).await?.put_object(request, reserved).await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let reserved = self.reserve_write(&request, &request.input.bucket, &request.input.key)?;
        self.open_bucket(&request, &request.input.bucket).await?.copy_object(request, reserved).await
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Reply<DeleteObjectOutput> {
        let deletion = plan_deletion(self.find_catalog(&request)?, &request)?;
        let session = self.open_bucket_to_write(&request, &request.input.bucket).await?;
        session.apply_deletion(&request.input.bucket, deletion).await.map(build_empty_response)
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Reply<DeleteObjectsOutput> {
        let deletions = plan_deletions(self.find_catalog(&request)?, &request)?;
        let session = self.open_bucket_to_write(&request, &request.input.bucket).await?;
        Ok(S3Response::new(session.delete_objects(request.input, deletions).await))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.create_upload(request).await
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        self.open_session(&request).await?.upload_part(request).await
    }

    async fn upload_part_copy(&self, request: S3Request<UploadPartCopyInput>) -> Reply<UploadPartCopyOutput> {
        let session = self.open_session(&request).await?;
        session.copy_part(request).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let reserved = self.reserve_write(&request, &request.input.bucket, &request.input.key)?;
        self.open_bucket_to_write(&request, &request.input.bucket).await?.complete_upload(request, reserved).await
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let session = self.open_session_to_abort(&request).await?;
        session.abort_upload(&request.input).await.map(build_empty_response)
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        let session = self.open_session(&request).await?;
        session.list_parts(request.input).await.map(S3Response::new)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let session = self.open_bucket(&request, &request.input.bucket).await?;
        session.list_uploads(request.input).map(S3Response::new)
    }
}
