openapi: 3.0.3
info: {title: deedstore, version: 0.7.0, description: 'The HTTP API of a node. http-api.md explains the fields,
    the retries and the limits.'}
servers:
- {url: 'http://127.0.0.1:9100'}
security:
- token: []
paths:
  /v1/namespaces/{namespace}/parts/{name}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/name'}
    - {$ref: '#/components/parameters/timeout_ms'}
    put:
      operationId: publishPart
      summary: Publishes the files of a tar archive.
      parameters:
      - {$ref: '#/components/parameters/Idempotency-Key'}
      - {$ref: '#/components/parameters/overwrite'}
      - {$ref: '#/components/parameters/background'}
      - {$ref: '#/components/parameters/If-Match'}
      - {$ref: '#/components/parameters/If-None-Match'}
      requestBody:
        required: true
        content:
          application/x-tar:
            schema: {type: string, format: binary}
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: resolvePart
      summary: Resolves a name.
      parameters:
      - {$ref: '#/components/parameters/version'}
      - {$ref: '#/components/parameters/revision'}
      - {$ref: '#/components/parameters/min_revision'}
      - {$ref: '#/components/parameters/If-Match'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Part'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: removePart
      summary: Removes a part.
      parameters:
      - {$ref: '#/components/parameters/Idempotency-Key'}
      - {$ref: '#/components/parameters/If-Match'}
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/parts/{name}/files/{path}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/name'}
    - {$ref: '#/components/parameters/path'}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: readFile
      summary: Reads a file.
      parameters:
      - {$ref: '#/components/parameters/version'}
      - {$ref: '#/components/parameters/revision'}
      - {$ref: '#/components/parameters/min_revision'}
      - {$ref: '#/components/parameters/If-Match'}
      - {$ref: '#/components/parameters/Range'}
      - {$ref: '#/components/parameters/If-Range'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        '206':
          description: The requested range.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/parts/{name}/archive:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/name'}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: readArchive
      summary: Reads all files of a part.
      parameters:
      - {$ref: '#/components/parameters/version'}
      - {$ref: '#/components/parameters/revision'}
      - {$ref: '#/components/parameters/min_revision'}
      - {$ref: '#/components/parameters/If-Match'}
      - {$ref: '#/components/parameters/start_after'}
      responses:
        '200':
          description: Success.
          content:
            application/x-tar:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/parts:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: listParts
      summary: Lists parts in byte order.
      parameters:
      - {$ref: '#/components/parameters/prefix'}
      - {$ref: '#/components/parameters/start_after'}
      - {$ref: '#/components/parameters/limit'}
      - {$ref: '#/components/parameters/delimiter'}
      - {$ref: '#/components/parameters/page_token'}
      - {$ref: '#/components/parameters/revision'}
      - {$ref: '#/components/parameters/min_revision'}
      - {$ref: '#/components/parameters/include_attributes'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/PartPage'}
        default: {$ref: '#/components/responses/Error'}
  /v1/transactions:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: commitTransaction
      summary: Applies mutations in order, all or none.
      parameters:
      - {$ref: '#/components/parameters/Idempotency-Key'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Transaction'}
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/operations/{operation_id}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/operation_id'}
    - name: first_name
      in: query
      description: The first name of the operation in its home. It excludes the outcomes of other uses of the id.
      allowEmptyValue: true
      schema: {type: string}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: waitForOperation
      summary: Waits for the outcome of an operation.
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: abortOperation
      summary: Refuses an operation unless it has an outcome.
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/uploads:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: stageUpload
      summary: Stages the files of a tar archive for a transaction.
      requestBody:
        required: true
        content:
          application/x-tar:
            schema: {type: string, format: binary}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Upload'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/open-uploads:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: openUpload
      summary: Opens an upload that receives one file per request.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Upload'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/uploads/{upload_id}/files/{path}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/upload_id'}
    - {$ref: '#/components/parameters/path'}
    - {$ref: '#/components/parameters/timeout_ms'}
    put:
      operationId: uploadFile
      summary: Adds or replaces a file of an open upload.
      parameters:
      - name: put_number
        in: query
        description: Must exceed those of the file's earlier PUTs. The default exceeds all earlier ones.
        schema: {type: integer, format: int64, minimum: 0, maximum: 4503599627370496}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/UploadedFile'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/uploads/{upload_id}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/upload_id'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: finishUpload
      summary: Finishes an open upload.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/FinishUploadRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Upload'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseUpload
      summary: Releases a staged upload.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Upload'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/resolves:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: resolveParts
      summary: Resolves many names.
      parameters:
      - {$ref: '#/components/parameters/revision'}
      - {$ref: '#/components/parameters/min_revision'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ResolveRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ResolvedParts'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/reads:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: readParts
      summary: Reads ranges of many parts. Returns a line of JSON, and then their bytes.
      parameters:
      - {$ref: '#/components/parameters/revision'}
      - {$ref: '#/components/parameters/min_revision'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ReadRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/changes:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: readChanges
      summary: Waits for the changes after a revision.
      parameters:
      - {$ref: '#/components/parameters/after'}
      - {$ref: '#/components/parameters/include_attributes'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ChangePage'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/log:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: readLog
      summary: Reads a page of the retained transactions. Pass its revision as after, until a page is empty.
      parameters:
      - {$ref: '#/components/parameters/after'}
      - {$ref: '#/components/parameters/include_attributes'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ChangePage'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/properties:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: getProperties
      summary: Reads the properties of a namespace.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Properties'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/snapshots:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: createSnapshot
      summary: Clones all parts into an empty namespace.
      parameters:
      - {$ref: '#/components/parameters/Idempotency-Key'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SnapshotRequest'}
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    delete:
      operationId: dropParts
      summary: Removes all parts.
      parameters:
      - {$ref: '#/components/parameters/Idempotency-Key'}
      responses:
        '200': {$ref: '#/components/responses/Committed'}
        '412': {$ref: '#/components/responses/Refused'}
        '503': {$ref: '#/components/responses/Unresolved'}
        '504': {$ref: '#/components/responses/Unresolved'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/views:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: openView
      summary: Keeps the current revision readable.
      parameters:
      - {$ref: '#/components/parameters/lease_ms'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/View'}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listViews
      summary: Lists the views, and the drops that can be undone.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ViewList'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/views/{view_id}:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/view_id'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: renewView
      summary: Restarts the lease of a view.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/View'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseView
      summary: Ends a view.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ReleasedView'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces/{namespace}/restores:
    parameters:
    - {$ref: '#/components/parameters/namespace'}
    - {$ref: '#/components/parameters/timeout_ms'}
    post:
      operationId: restoreParts
      summary: Restores an earlier state.
      parameters:
      - {$ref: '#/components/parameters/Idempotency-Key'}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/RestoreRequest'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/RestoreReport'}
        default: {$ref: '#/components/responses/Error'}
  /v1/namespaces:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: listNamespaces
      summary: Lists namespaces in byte order.
      parameters:
      - {$ref: '#/components/parameters/prefix'}
      - {$ref: '#/components/parameters/start_after'}
      - {$ref: '#/components/parameters/limit'}
      - {$ref: '#/components/parameters/include_deleted'}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/NamespacePage'}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: getStatus
      summary: Describes the node.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: '#/components/responses/Error'}
  /v1/fleet:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: getFleet
      summary: Describes all members and the collector.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: '#/components/responses/Error'}
  /v1/top:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: getTop
      summary: Sums the recent requests of all members, by namespace and by principal.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Top'}
        default: {$ref: '#/components/responses/Error'}
  /healthz:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: getHealth
      summary: Succeeds if the node is ready.
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: '#/components/responses/Error'}
      security: []
  /metrics:
    parameters:
    - {$ref: '#/components/parameters/timeout_ms'}
    get:
      operationId: getMetrics
      summary: Returns the metrics for Prometheus.
      responses:
        '200':
          description: Success.
          content:
            text/plain:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    namespace:
      name: namespace
      in: path
      required: true
      description: Typically a table.
      schema: {type: string}
    name:
      name: name
      in: path
      required: true
      description: The name of a part.
      schema: {type: string}
    path:
      name: path
      in: path
      required: true
      description: The path of a file in a part.
      schema: {type: string}
    operation_id:
      name: operation_id
      in: path
      required: true
      description: The Idempotency-Key of the operation.
      schema: {type: string}
    upload_id:
      name: upload_id
      in: path
      required: true
      description: Valid only on the node that returned it.
      schema: {type: string}
    view_id:
      name: view_id
      in: path
      required: true
      description: From openView.
      schema: {type: string}
    timeout_ms:
      name: timeout_ms
      in: query
      description: Bounds each wait for the store, a peer or buffer space. The default is 30,000.
      schema: {type: integer, format: int64}
    overwrite:
      name: overwrite
      in: query
      description: Also binds a name that exists.
      schema: {type: boolean}
    background:
      name: background
      in: query
      description: Marks work that no client waits for, so that it delays no other publish.
      schema: {type: boolean}
    version:
      name: version
      in: query
      description: Selects this version, also after it was replaced.
      schema: {type: string}
    revision:
      name: revision
      in: query
      description: Selects the instant of a listing or a view.
      schema: {type: string}
    min_revision:
      name: min_revision
      in: query
      description: Accepts any state from this revision on.
      schema: {type: string}
    prefix:
      name: prefix
      in: query
      description: Only the names with this prefix.
      schema: {type: string}
    start_after:
      name: start_after
      in: query
      description: Only the greater names or paths.
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: From 1 to 10,000. The default is 1,000.
      schema: {type: integer, format: int64}
    delimiter:
      name: delimiter
      in: query
      description: Groups the names that contain it into common_prefixes.
      schema: {type: string}
    page_token:
      name: page_token
      in: query
      description: The next_page_token of the previous page.
      schema: {type: string}
    include_attributes:
      name: include_attributes
      in: query
      description: Returns the attributes of each part.
      schema: {type: boolean}
    include_deleted:
      name: include_deleted
      in: query
      description: Also lists the deleted namespaces.
      schema: {type: boolean}
    after:
      name: after
      in: query
      description: A revision. The default is the current one.
      schema: {type: string}
    lease_ms:
      name: lease_ms
      in: query
      description: The view expires if it is not renewed for this time.
      schema: {type: integer, format: int64}
    Idempotency-Key:
      name: Idempotency-Key
      in: header
      description: The operation id, a UUIDv7 or an aligned id. Every retry needs the same one.
      schema: {type: string}
    If-Match:
      name: If-Match
      in: header
      description: The required version, in double quotes.
      schema: {type: string}
    If-None-Match:
      name: If-None-Match
      in: header
      description: An asterisk requires that the name is absent, which is the default.
      schema: {type: string}
    Range:
      name: Range
      in: header
      description: One range of bytes.
      schema: {type: string}
    If-Range:
      name: If-Range
      in: header
      description: The version to which Range applies, in double quotes.
      schema: {type: string}
  responses:
    Committed:
      description: The operation is durable.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Outcome'}
    Refused:
      description: The operation will never take effect.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Outcome'}
    Unresolved:
      description: The operation may have committed, or may still commit. Repeat it with the same Idempotency-Key,
        wait for it, or abort it.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Outcome'}
    Error:
      description: The request has failed.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Error'}
  schemas:
    Error:
      type: object
      required: [error, message]
      properties:
        error: {type: string}
        message: {type: string}
        outcome:
          type: string
          description: Set in a 503 that is overloaded or has an operation id. An earlier try may have taken effect.
          enum: [unresolved]
        reason: {type: string}
        operation_id: {type: string}
    Attributes:
      type: object
      additionalProperties:
        oneOf:
        - {type: string}
        - type: object
          description: A value that is not UTF-8.
          required: [hex]
          properties:
            hex: {type: string}
    Outcome:
      type: object
      required: [outcome]
      properties:
        error:
          type: string
          description: Set in a 503 for a try that was not accepted. Only such a reply may lack operation_id.
        outcome:
          type: string
          enum: [committed, refused, unresolved]
        operation_id: {type: string}
        namespace: {type: string}
        parts:
          type: array
          items: {$ref: '#/components/schemas/BoundName'}
        revision: {type: string}
        first_name: {type: string}
        reason: {type: string}
        message: {type: string}
        principal: {type: string}
        mutation_index: {type: integer, format: int64}
        evidence:
          type: object
          required: [segment_key, attempt_id]
          properties:
            segment_key: {type: string}
            attempt_id: {type: string}
        horizon_ms: {type: integer, format: int64}
    BoundName:
      type: object
      required: [namespace, name, version, sequence]
      properties:
        namespace: {type: string}
        name: {type: string}
        version: {type: string}
        sequence: {type: integer, format: int64}
    PartInfo:
      type: object
      required: [name, version, owner, operation_id, manifest_id, size, commit_time_ms, sequence]
      properties:
        name: {type: string}
        version: {type: string}
        owner: {type: string}
        operation_id: {type: string}
        manifest_id: {type: string}
        size: {type: integer, format: int64}
        commit_time_ms: {type: integer, format: int64}
        sequence: {type: integer, format: int64}
        ttl_ms: {type: integer, format: int64}
        attributes: {$ref: '#/components/schemas/Attributes'}
    FileInfo:
      type: object
      required: [path, size]
      properties:
        path: {type: string}
        size: {type: integer, format: int64}
    Part:
      type: object
      description: Null only in ResolvedParts, for an absent name.
      required: [name, version, owner, operation_id, manifest_id, size, commit_time_ms, sequence, namespace, files]
      properties:
        name: {type: string}
        version: {type: string}
        owner: {type: string}
        operation_id: {type: string}
        manifest_id: {type: string}
        size: {type: integer, format: int64}
        commit_time_ms: {type: integer, format: int64}
        sequence: {type: integer, format: int64}
        ttl_ms: {type: integer, format: int64}
        attributes: {$ref: '#/components/schemas/Attributes'}
        namespace: {type: string}
        files:
          type: array
          items: {$ref: '#/components/schemas/FileInfo'}
      nullable: true
    PartPage:
      type: object
      required: [parts, truncated, revision]
      properties:
        parts:
          type: array
          items: {$ref: '#/components/schemas/PartInfo'}
        truncated: {type: boolean}
        revision: {type: string}
        next_page_token: {type: string}
        common_prefixes:
          type: array
          items: {type: string}
    NamespacePage:
      type: object
      required: [namespaces, truncated]
      properties:
        namespaces:
          type: array
          items: {type: string}
        truncated: {type: boolean}
    Properties:
      type: object
      required: [version]
      properties:
        version: {type: string}
        namespace: {type: string}
        attributes: {$ref: '#/components/schemas/Attributes'}
        max_shards: {type: integer, format: int64}
        undo_period_ms: {type: integer, format: int64}
        shard_key_delimiter: {type: string}
    PartSelector:
      type: object
      required: [name]
      properties:
        name: {type: string}
        version: {type: string}
    ResolveRequest:
      type: object
      required: [parts]
      properties:
        parts:
          type: array
          items: {$ref: '#/components/schemas/PartSelector'}
    ResolvedParts:
      type: object
      required: [parts]
      properties:
        parts:
          type: array
          items: {$ref: '#/components/schemas/Part'}
    FileRange:
      type: object
      required: [path]
      properties:
        path: {type: string}
        offset: {type: integer, format: int64}
        length: {type: integer, format: int64}
    PartRanges:
      type: object
      required: [name]
      properties:
        name: {type: string}
        version: {type: string}
        ranges:
          type: array
          items: {$ref: '#/components/schemas/FileRange'}
    ReadRequest:
      type: object
      required: [parts]
      properties:
        parts:
          type: array
          items: {$ref: '#/components/schemas/PartRanges'}
        ranges:
          type: array
          items: {$ref: '#/components/schemas/FileRange'}
    Change:
      type: object
      required: [operation_id, principal, commit_time_ms, added, removed]
      properties:
        operation_id: {type: string}
        principal: {type: string}
        commit_time_ms: {type: integer, format: int64}
        dropped_prefix: {type: string, description: 'Only in the log, in place of the parts of a large drop.'}
        parts_omitted: {type: boolean, description: 'Only in the log, for a transaction above 32 MiB.'}
        added:
          type: array
          items: {$ref: '#/components/schemas/PartInfo'}
        removed:
          type: array
          items: {$ref: '#/components/schemas/PartSelector'}
    ChangePage:
      type: object
      required: [revision, changes]
      properties:
        revision: {type: string}
        changes:
          type: array
          items: {$ref: '#/components/schemas/Change'}
    Top:
      type: object
      required: [node_count, unreachable_server_ids, store_writes_per_second, store_reads_per_second, namespaces, principals]
      properties:
        node_count: {type: integer, format: int64}
        unreachable_server_ids:
          type: array
          items: {type: string}
        store_writes_per_second: {type: number}
        store_reads_per_second: {type: number}
        namespaces:
          type: array
          items: {$ref: '#/components/schemas/TopRow'}
        principals:
          type: array
          items: {$ref: '#/components/schemas/TopRow'}
    TopRow:
      type: object
      required: [name]
      properties:
        name: {type: string, description: Empty for the sum of all others.}
        writes_per_second: {type: number}
        reads_per_second: {type: number}
        failures_per_second: {type: number}
        written_bytes_per_second: {type: number}
        read_bytes_per_second: {type: number}
        write_p50_ms: {type: number}
        write_p99_ms: {type: number}
        read_p50_ms: {type: number}
        read_p99_ms: {type: number}
        store_writes_per_second: {type: number}
        store_reads_per_second: {type: number}
    Upload:
      type: object
      required: [upload_id]
      properties:
        upload_id: {type: string}
    UploadedFile:
      type: object
      required: [path, size, put_number]
      properties:
        path: {type: string}
        size: {type: integer, format: int64}
        put_number: {type: integer, format: int64}
    FinishUploadRequest:
      type: object
      required: [put_numbers]
      properties:
        put_numbers:
          description: That of the last PUT of each file.
          type: array
          items: {type: integer, format: int64}
    View:
      type: object
      required: [view_id, namespace, revision, lease_ms, renewal_time_ms, opening_time_ms]
      properties:
        view_id: {type: string}
        namespace: {type: string}
        revision: {type: string}
        lease_ms: {type: integer, format: int64}
        renewal_time_ms: {type: integer, format: int64}
        opening_time_ms: {type: integer, format: int64}
        properties: {$ref: '#/components/schemas/Properties'}
    ReleasedView:
      type: object
      required: [view_id, namespace, was_open]
      properties:
        view_id: {type: string}
        namespace: {type: string}
        was_open: {type: boolean}
    RestorableDrop:
      type: object
      required: [operation_id, prefixes, time_ms, expiry_time_ms]
      properties:
        operation_id: {type: string}
        prefixes:
          type: array
          items: {type: string}
        time_ms: {type: integer, format: int64}
        expiry_time_ms: {type: integer, format: int64}
    ViewList:
      type: object
      required: [views, drops]
      properties:
        views:
          type: array
          items: {$ref: '#/components/schemas/View'}
        drops:
          type: array
          items: {$ref: '#/components/schemas/RestorableDrop'}
    RestoreRequest:
      type: object
      description: Exactly one of before, time_ms and revision selects the state.
      properties:
        to_namespace: {type: string}
        before: {type: string}
        time_ms: {type: integer, format: int64}
        revision: {type: string}
        prefix: {type: string}
        start_after: {type: string}
        keep_existing: {type: boolean}
        dry_run: {type: boolean}
        restart: {type: boolean, description: Requires an Idempotency-Key.}
    RestoreReport:
      type: object
      description: While truncated, repeat the request with next_start_after as start_after.
      required: [revision, part_count, size, skipped_part_count, copied_part_count, copied_bytes, truncated]
      properties:
        revision: {type: string}
        part_count: {type: integer, format: int64}
        size: {type: integer, format: int64}
        skipped_part_count: {type: integer, format: int64}
        copied_part_count: {type: integer, format: int64}
        copied_bytes: {type: integer, format: int64}
        state_time_ms: {type: integer, format: int64}
        expiry_time_ms: {type: integer, format: int64}
        truncated: {type: boolean}
        next_start_after: {type: string}
    SnapshotRequest:
      type: object
      required: [to_namespace]
      properties:
        to_namespace: {type: string}
    Transaction:
      type: object
      required: [mutations]
      properties:
        mutations:
          type: array
          items: {$ref: '#/components/schemas/Mutation'}
    Mutation:
      oneOf:
      - {$ref: '#/components/schemas/PutMutation'}
      - {$ref: '#/components/schemas/RemoveMutation'}
      - {$ref: '#/components/schemas/RequireMutation'}
      - {$ref: '#/components/schemas/RenameMutation'}
      - {$ref: '#/components/schemas/CloneMutation'}
      - {$ref: '#/components/schemas/ConcatenateMutation'}
      - {$ref: '#/components/schemas/DropMutation'}
      - {$ref: '#/components/schemas/SnapshotMutation'}
      - {$ref: '#/components/schemas/SetPropertiesMutation'}
      - {$ref: '#/components/schemas/RequirePropertiesMutation'}
      - {$ref: '#/components/schemas/DeleteNamespaceMutation'}
      - {$ref: '#/components/schemas/RenameNamespaceMutation'}
      - {$ref: '#/components/schemas/ExchangeNamespacesMutation'}
      discriminator:
        propertyName: type
        mapping: {put: '#/components/schemas/PutMutation', remove: '#/components/schemas/RemoveMutation', require: '#/components/schemas/RequireMutation',
          rename: '#/components/schemas/RenameMutation', clone: '#/components/schemas/CloneMutation', concatenate: '#/components/schemas/ConcatenateMutation',
          drop: '#/components/schemas/DropMutation', snapshot: '#/components/schemas/SnapshotMutation', set_properties: '#/components/schemas/SetPropertiesMutation',
          require_properties: '#/components/schemas/RequirePropertiesMutation', delete_namespace: '#/components/schemas/DeleteNamespaceMutation',
          rename_namespace: '#/components/schemas/RenameNamespaceMutation', exchange_namespaces: '#/components/schemas/ExchangeNamespacesMutation'}
    PutMutation:
      type: object
      required: [type, namespace, name]
      properties:
        type:
          type: string
          enum: [put]
        namespace: {type: string}
        name: {type: string}
        upload_id: {type: string}
        empty: {type: boolean}
        if_version: {type: string}
        overwrite: {type: boolean}
        attributes: {$ref: '#/components/schemas/Attributes'}
        ttl_ms: {type: integer, format: int64}
        sequence: {type: integer, format: int64}
        background: {type: boolean}
    RemoveMutation:
      type: object
      required: [type, namespace, name]
      properties:
        type:
          type: string
          enum: [remove]
        namespace: {type: string}
        name: {type: string}
        if_version: {type: string}
        ignore_missing: {type: boolean}
    RequireMutation:
      type: object
      required: [type, namespace, name]
      properties:
        type:
          type: string
          enum: [require]
        namespace: {type: string}
        name: {type: string}
        if_version: {type: string}
    RenameMutation:
      type: object
      required: [type, namespace, name, to_name]
      properties:
        type:
          type: string
          enum: [rename]
        namespace: {type: string}
        name: {type: string}
        to_name: {type: string}
        to_namespace: {type: string}
        if_version: {type: string}
    CloneMutation:
      type: object
      required: [type, namespace, name, to_name]
      properties:
        type:
          type: string
          enum: [clone]
        namespace: {type: string}
        name: {type: string}
        to_name: {type: string}
        to_namespace: {type: string}
        if_version: {type: string}
        upload_id: {type: string}
        sequence: {type: integer, format: int64}
        remove_paths:
          type: array
          items: {type: string}
        overwrite: {type: boolean}
        attributes: {$ref: '#/components/schemas/Attributes'}
    ConcatenateMutation:
      type: object
      required: [type, namespace, sources, to_name]
      properties:
        type:
          type: string
          enum: [concatenate]
        namespace: {type: string}
        sources:
          type: array
          items: {$ref: '#/components/schemas/ConcatenateSource'}
        to_name: {type: string}
        to_namespace: {type: string}
        overwrite: {type: boolean}
    DropMutation:
      type: object
      required: [type, namespace]
      properties:
        type:
          type: string
          enum: [drop]
        namespace: {type: string}
        prefix: {type: string}
        permanent: {type: boolean}
        if_owner_prefix: {type: string}
    SnapshotMutation:
      type: object
      required: [type, namespace, to_namespace]
      properties:
        type:
          type: string
          enum: [snapshot]
        namespace: {type: string}
        to_namespace: {type: string}
    SetPropertiesMutation:
      type: object
      required: [type, namespace]
      properties:
        type:
          type: string
          enum: [set_properties]
        namespace: {type: string}
        attributes: {$ref: '#/components/schemas/Attributes'}
        max_shards: {type: integer, format: int64}
        undo_period_ms: {type: integer, format: int64}
        shard_key_delimiter: {type: string}
        if_version: {type: string}
        overwrite: {type: boolean}
    RequirePropertiesMutation:
      type: object
      required: [type, namespace]
      properties:
        type:
          type: string
          enum: [require_properties]
        namespace: {type: string}
        if_version: {type: string}
    DeleteNamespaceMutation:
      type: object
      required: [type, namespace]
      properties:
        type:
          type: string
          enum: [delete_namespace]
        namespace: {type: string}
        if_version: {type: string}
        permanent: {type: boolean}
    RenameNamespaceMutation:
      type: object
      required: [type, namespace, to_namespace]
      properties:
        type:
          type: string
          enum: [rename_namespace]
        namespace: {type: string}
        to_namespace: {type: string}
    ExchangeNamespacesMutation:
      type: object
      required: [type, namespace, to_namespace]
      properties:
        type:
          type: string
          enum: [exchange_namespaces]
        namespace: {type: string}
        to_namespace: {type: string}
    ConcatenateSource:
      type: object
      required: [name]
      properties:
        name: {type: string}
        if_version: {type: string}
