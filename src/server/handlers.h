// The handlers of the HTTP API. Each sends a response, or returns the error to send.
#pragma once

#include "server/api_request.h"

namespace deed {

Task<Status> HandlePublish(ApiRequest& request);
Task<Status> HandleRemove(ApiRequest& request);
Task<Status> HandleDrop(ApiRequest& request);
Task<Status> HandleSnapshot(ApiRequest& request);
Task<Status> HandleTransaction(ApiRequest& request);
Task<Status> HandleWaitForOperation(ApiRequest& request);
Task<Status> HandleAbortOperation(ApiRequest& request);

Task<Status> HandleCreateUpload(ApiRequest& request);
Task<Status> HandleOpenUpload(ApiRequest& request);
Task<Status> HandleUploadFile(ApiRequest& request);
Task<Status> HandleFinishUpload(ApiRequest& request);
Task<Status> HandleDeleteUpload(ApiRequest& request);

Task<Status> HandleResolve(ApiRequest& request);
Task<Status> HandleReadFile(ApiRequest& request);
Task<Status> HandleReadArchive(ApiRequest& request);
Task<Status> HandleBatchRead(ApiRequest& request);

Task<Status> HandleOpenView(ApiRequest& request);
Task<Status> HandleRenewView(ApiRequest& request);
Task<Status> HandleReleaseView(ApiRequest& request);
Task<Status> HandleListViews(ApiRequest& request);
Task<Status> HandleRestore(ApiRequest& request);

Task<Status> HandleListParts(ApiRequest& request);
Task<Status> HandleResolveParts(ApiRequest& request);
Task<Status> HandleReadChanges(ApiRequest& request);
Task<Status> HandleReadLog(ApiRequest& request);
Task<Status> HandleGetProperties(ApiRequest& request);
Task<Status> HandleListNamespaces(ApiRequest& request);
Task<Status> HandleStatus(ApiRequest& request);
Task<Status> HandleFleet(ApiRequest& request);
Task<Status> HandleTop(ApiRequest& request);
Task<Status> HandleHealth(ApiRequest& request);
Task<Status> HandleMetrics(ApiRequest& request);

}  // namespace deed
