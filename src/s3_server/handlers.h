// One handler per S3 operation. A handler either responds, or returns the error to respond with.
// Once it has started a response, its only error is kResetConnection.
#pragma once

#include "s3_server/s3_call.h"

namespace deed {

// bucket_handlers.cc
Task<Status> HandleListBuckets(const S3Call& call);
Task<Status> HandleCreateBucket(const S3Call& call);
Task<Status> HandleHeadBucket(const S3Call& call);
Task<Status> HandleDeleteBucket(const S3Call& call);
Task<Status> HandleGetBucketVersioning(const S3Call& call);
Task<Status> HandleGetBucketLocation(const S3Call& call);
Task<Status> HandleListObjects(const S3Call& call);
Task<Status> HandleDeleteObjects(const S3Call& call);

// object_handlers.cc
Task<Status> HandlePutObject(const S3Call& call);
Task<Status> HandleCopyObject(const S3Call& call);
Task<Status> HandleGetObject(const S3Call& call);
Task<Status> HandleGetObjectTagging(const S3Call& call);
Task<Status> HandleDeleteObject(const S3Call& call);

// multipart_handlers.cc
Task<Status> HandleCreateUpload(const S3Call& call);
Task<Status> HandleUploadPart(const S3Call& call);
Task<Status> HandleUploadPartCopy(const S3Call& call);
Task<Status> HandleListParts(const S3Call& call);
Task<Status> HandleCompleteUpload(const S3Call& call);
Task<Status> HandleListUploads(const S3Call& call);
Task<Status> HandleAbortUpload(const S3Call& call);

}  // namespace deed
