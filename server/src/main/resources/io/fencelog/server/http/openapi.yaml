openapi: 3.1.0
info:
  title: fencelog HTTP API
  version: 0.6.0
  description: >-
    Every node serves every call. Only an outcome of committed or never settles a request: after an error or a timeout
    it may still commit, so repeat it under the same key or request ID, or resolve it. A request with the header
    Fencelog-Instance-Id is refused by every cluster whose status has another instanceId.
servers:
  - url: /
security:
  - {}
  - mutualTls: []
paths:
  /v1/sessions:
    post:
      operationId: createSession
      tags: [sessions]
      summary: Grants the epoch after expectedEpoch and opens it on every reachable shard. Repeatable with the same nonce
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [clientId, nonce]
              properties:
                clientId: {$ref: '#/components/schemas/Name'}
                nonce: {type: string, minLength: 1, maxLength: 128}
                expectedEpoch: {type: integer, format: int64, minimum: 0, default: 0}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Session'}
        default: {$ref: '#/components/responses/Error'}
  /v1/sessions/close:
    post:
      operationId: closeSession
      tags: [sessions]
      summary: Makes every unsettled request of the epoch never
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [clientId, epoch]
              properties:
                clientId: {$ref: '#/components/schemas/Name'}
                epoch: {type: integer, format: int64, minimum: 1}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Session'}
        default: {$ref: '#/components/responses/Error'}
  /v1/clients/{clientId}:
    get:
      operationId: getClient
      tags: [sessions]
      summary: Returns the last granted epoch, or 0
      parameters:
        - $ref: '#/components/parameters/clientId'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [clientId, epoch]
                properties:
                  clientId: {$ref: '#/components/schemas/Name'}
                  epoch: {type: integer, format: int64, minimum: 0}
        default: {$ref: '#/components/responses/Error'}
  /v1/clients/{clientId}/fence:
    post:
      operationId: fenceClient
      tags: [sessions]
      summary: Ends the current epoch by opening one that no process holds
      parameters:
        - $ref: '#/components/parameters/clientId'
        - $ref: '#/components/parameters/expectedEpoch'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Session'}
        default: {$ref: '#/components/responses/Error'}
  /v1/append:
    post:
      operationId: appendRecord
      tags: [log]
      summary: Makes one attempt of a request. The shard in requestId must be crc32(key) mod shardCount
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Has exactly one of key and keyBase64
              required: [payload]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                key: {type: string, description: 'Text, which is stored and hashed as UTF-8'}
                keyBase64: {$ref: '#/components/schemas/Base64'}
                payload: {$ref: '#/components/schemas/Base64'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Verdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/resolve:
    post:
      operationId: resolveRequest
      tags: [log]
      summary: Returns the final verdict. An unsettled request, and every unsettled one before it, becomes never
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Has requestId, or idempotencyKey with one of key and keyBase64
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                key: {type: string}
                keyBase64: {$ref: '#/components/schemas/Base64'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Verdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/lookup:
    get:
      operationId: lookUpKey
      tags: [log]
      summary: Reads the verdict of an idempotency key linearizably, and settles nothing. 404 is not a verdict
      parameters:
        - $ref: '#/components/parameters/recordKey'
        - $ref: '#/components/parameters/recordKeyBase64'
        - $ref: '#/components/parameters/idempotencyKeyQuery'
        - $ref: '#/components/parameters/createdAtMillis'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Verdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}:
    get:
      operationId: getShard
      tags: [log]
      summary: Returns the retained offsets and the consumer checkpoints
      parameters:
        - $ref: '#/components/parameters/shard'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Shard'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/records:
    get:
      operationId: readRecords
      tags: [log]
      summary: Reads records at consecutive offsets, linearizably
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/generation'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/waitMillis'
        - $ref: '#/components/parameters/settle'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [records, nextOffset, endOffset, generation]
                properties:
                  records: {type: array, items: {$ref: '#/components/schemas/Record'}}
                  nextOffset: {type: integer, format: int64, minimum: 0}
                  generation: {$ref: '#/components/schemas/Generation'}
                  endOffset: {type: integer, format: int64, minimum: 0}
                  outcome: {$ref: '#/components/schemas/Outcome'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/query:
    post:
      operationId: queryStateMachine
      tags: [log]
      summary: Runs a linearizable state machine query
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/settle'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [query]
              properties:
                query: {$ref: '#/components/schemas/Base64'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [result]
                properties:
                  result: {$ref: '#/components/schemas/Base64'}
                  outcome: {$ref: '#/components/schemas/Outcome'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/trim:
    post:
      operationId: trimShard
      tags: [log]
      summary: Deletes the records below beforeOffset and below every checkpoint
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/trimLimit'
        - $ref: '#/components/parameters/trimGeneration'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [beforeOffset]
              properties:
                beforeOffset: {type: integer, format: int64, minimum: 0}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Shard'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/messages:
    get:
      operationId: describeMessages
      tags: [log]
      summary: Returns the counts and hashes of the messages between this shard and each shard
      parameters:
        - $ref: '#/components/parameters/shard'
      responses:
        '200': {$ref: '#/components/responses/MessagePairs'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/messages/resume:
    post:
      operationId: resumeMessages
      tags: [log]
      summary: Resumes the shard's stopped pairs, and marks their unacknowledged messages as skipped
      parameters:
        - $ref: '#/components/parameters/shard'
      responses:
        '200': {$ref: '#/components/responses/MessagePairs'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/keys/reconcile:
    post:
      operationId: reconcileKeys
      tags: [log]
      summary: Opens a shard that has lost history, so that absent idempotency keys count as new unless they contain an earlier time. With abandonedCount, a closed shard stays closed
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/abandonmentReadIndex'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [generation]
              properties:
                generation: {$ref: '#/components/schemas/Generation'}
                abandonedCount: {type: integer, format: int64, minimum: 0, default: 0, description: Gives up those of the shard's first keys that neither a replica's index nor a retained record has}
                skipOrphans: {type: boolean, default: false, description: 'Allows replays without the orphaned credits that cannot be identified, and leaves the shard closed'}
                lostNodes: {type: array, items: {type: integer, minimum: 1}, description: The nodes whose data is gone. The shard waits for the lost keys on all other nodes}
                newKeysSinceMillis: {type: integer, format: int64, minimum: 1, description: 'An absent UUIDv7 or ULID counts as new from this time on, instead of from the recovery'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  generation: {$ref: '#/components/schemas/Generation'}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/consumers/{consumer}:
    get:
      operationId: getCheckpoint
      tags: [log]
      summary: Returns a checkpoint, and the readIndex for its next change
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/consumer'
      responses:
        '200':
          description: Success; offset is absent if the consumer is not registered
          content:
            application/json:
              schema:
                type: object
                required: [readIndex]
                properties:
                  offset: {type: integer, format: int64, minimum: 0}
                  readIndex: {type: integer, format: int64, minimum: 0}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: setCheckpoint
      tags: [log]
      summary: Registers or moves a checkpoint, which no trim passes
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/consumer'
        - $ref: '#/components/parameters/readIndex'
        - $ref: '#/components/parameters/generation'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [offset]
              properties:
                offset: {type: integer, format: int64, minimum: 0}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Shard'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteCheckpoint
      tags: [log]
      summary: Deletes a checkpoint
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/consumer'
        - $ref: '#/components/parameters/readIndex'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Shard'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/transfers:
    post:
      operationId: postTransfer
      tags: [ledger]
      summary: Appends a transfer to the shard of debitAccount. Money moved only if result is ok
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [debitAccount]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                debitAccount: {$ref: '#/components/schemas/Int64'}
                creditAccount: {$ref: '#/components/schemas/Int64'}
                amount: {$ref: '#/components/schemas/Int64'}
                legs: {$ref: '#/components/schemas/Legs'}
                waitForCredit: {type: boolean, default: false, description: Waits about a second at most until every payee is paid}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/deposits:
    post:
      operationId: postDeposit
      tags: [ledger]
      summary: Appends a deposit to the shard of account
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account, amount]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                account: {$ref: '#/components/schemas/Int64'}
                amount: {$ref: '#/components/schemas/Int64'}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/holds:
    post:
      operationId: placeHold
      tags: [ledger]
      summary: Reserves amount until a capture, a void or the timeout. It needs an idempotency key, which names the hold
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account, amount, timeoutMillis]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                account: {$ref: '#/components/schemas/Int64'}
                amount: {$ref: '#/components/schemas/Int64'}
                timeoutMillis: {type: integer, format: int64, minimum: 1, maximum: 315360000000}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/captures:
    post:
      operationId: captureHold
      tags: [ledger]
      summary: Pays from a hold in the same currency, ends it and releases the rest. Money moved only if result is ok
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [debitAccount, holdKey]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                debitAccount: {$ref: '#/components/schemas/Int64'}
                holdKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'The idempotency key of the hold'}
                creditAccount: {$ref: '#/components/schemas/Int64'}
                amount: {$ref: '#/components/schemas/Int64'}
                legs: {$ref: '#/components/schemas/Legs'}
                waitForCredit: {type: boolean, default: false, description: Waits about a second at most until every payee is paid}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/voids:
    post:
      operationId: voidHold
      tags: [ledger]
      summary: Ends a hold; without currency, in any. A hold that has not arrived never commits
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account, holdKey]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                account: {$ref: '#/components/schemas/Int64'}
                holdKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'The idempotency key of the hold'}
                holdCreatedAtMillis: {$ref: '#/components/schemas/KeyTime', description: 'The createdAtMillis of the hold'}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/withdrawals:
    post:
      operationId: postWithdrawal
      tags: [ledger]
      summary: Takes amount out of the ledger. Money moved only if result is ok
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account, amount]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                account: {$ref: '#/components/schemas/Int64'}
                amount: {$ref: '#/components/schemas/Int64'}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/account-settings:
    post:
      operationId: changeAccountSettings
      tags: [ledger]
      summary: Changes overdraftLimit, frozen or both
      parameters:
        - $ref: '#/components/parameters/idempotencyHeader'
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account]
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'In place of the header Idempotency-Key'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                account: {$ref: '#/components/schemas/Int64'}
                overdraftLimit: {$ref: '#/components/schemas/Int64', description: 'How far debits may take the balance below 0'}
                frozen: {type: boolean, description: 'Whether to refuse debits; without currency, in every currency'}
                currency: {$ref: '#/components/schemas/Currency'}
                memo: {$ref: '#/components/schemas/Base64'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/append/batch:
    post:
      operationId: appendRecords
      tags: [log]
      summary: Makes several calls of /v1/append, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1append/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/transfers/batch:
    post:
      operationId: postTransfers
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/transfers, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1transfers/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/deposits/batch:
    post:
      operationId: postDeposits
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/deposits, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1deposits/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/holds/batch:
    post:
      operationId: placeHolds
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/holds, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1holds/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/captures/batch:
    post:
      operationId: captureHolds
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/captures, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1captures/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/voids/batch:
    post:
      operationId: voidHolds
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/voids, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1voids/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/withdrawals/batch:
    post:
      operationId: postWithdrawals
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/withdrawals, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1withdrawals/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/account-settings/batch:
    post:
      operationId: changeSettingsOfAccounts
      tags: [ledger]
      summary: Makes several calls of /v1/ledger/account-settings, which are not atomic
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 1000
                  items: {$ref: '#/paths/~1v1~1ledger~1account-settings/post/requestBody/content/application~1json/schema'}
      responses:
        '200': {$ref: '#/components/responses/Batch'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/missing-credits:
    post:
      operationId: postMissingCredit
      tags: [ledger]
      summary: Pays a credit that the audit lists as missing. Requires an administrator, and is safe to repeat
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sourceShard, pairNumber, account, amount]
              properties:
                sourceShard: {type: integer, format: int64, minimum: 0}
                pairNumber: {type: integer, format: int64, minimum: 1}
                account: {$ref: '#/components/schemas/Int64'}
                amount: {$ref: '#/components/schemas/Int64'}
                currency: {$ref: '#/components/schemas/Currency'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [result]
                properties:
                  result: {$ref: '#/components/schemas/LedgerStatus'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/resolve:
    post:
      operationId: resolveLedgerRequest
      tags: [ledger]
      summary: As /v1/resolve, with the result decoded
      parameters:
        - $ref: '#/components/parameters/replay'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Has requestId, or idempotencyKey with the debited or funded account
              properties:
                requestId: {$ref: '#/components/schemas/RequestId'}
                account: {$ref: '#/components/schemas/Int64'}
                idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey'}
                createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
                currency: {$ref: '#/components/schemas/Currency', description: 'Changes no answer, because a key covers all currencies'}
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/accounts/{account}/postings/{idempotencyKey}:
    get:
      operationId: lookUpPosting
      tags: [ledger]
      summary: Reads the verdict and the posting of an idempotency key linearizably, and settles nothing. 404 is not a verdict
      parameters:
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/createdAtMillis'
        - $ref: '#/components/parameters/currency'
      responses:
        '200': {$ref: '#/components/responses/LedgerVerdict'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/accounts/{account}:
    get:
      operationId: getBalance
      tags: [ledger]
      summary: Reads an account in one currency linearizably
      parameters:
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/currency'
        - $ref: '#/components/parameters/settle'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [account, balance, held, available, overdraftLimit, frozen]
                properties:
                  account: {$ref: '#/components/schemas/Int64'}
                  currency: {$ref: '#/components/schemas/Currency'}
                  balance: {$ref: '#/components/schemas/Int64'}
                  held: {$ref: '#/components/schemas/Int64', description: The sum of the open holds}
                  available: {$ref: '#/components/schemas/Int64', description: balance - held + overdraftLimit}
                  overdraftLimit: {$ref: '#/components/schemas/Int64'}
                  frozen: {type: boolean}
                  outcome: {$ref: '#/components/schemas/Outcome'}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/accounts/{account}/entries:
    get:
      operationId: readStatement
      tags: [ledger]
      summary: Reads the entries of an account in one currency linearizably, newest first
      parameters:
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/currency'
        - $ref: '#/components/parameters/entryLimit'
        - $ref: '#/components/parameters/before'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [account, entries]
                properties:
                  account: {$ref: '#/components/schemas/Int64'}
                  currency: {$ref: '#/components/schemas/Currency'}
                  entries: {type: array, items: {$ref: '#/components/schemas/StatementEntry'}}
                  nextBefore: {type: integer, format: int64, minimum: 0, description: Absent on the last page}
                  historyCut: {type: string, enum: [trim, upgrade, loss], description: Why the entries before these cannot be read}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/events:
    get:
      operationId: readEvents
      tags: [ledger]
      summary: Reads the decoded records of all shards, in the order of each shard. After an error, repeat the call with the same cursor
      parameters:
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/eventLimit'
        - $ref: '#/components/parameters/waitMillis'
        - $ref: '#/components/parameters/currency'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [events, nextCursor, hasMore]
                properties:
                  events: {type: array, items: {$ref: '#/components/schemas/LedgerEvent'}}
                  nextCursor: {type: string}
                  hasMore: {type: boolean, description: Whether a shard had further events}
        default: {$ref: '#/components/responses/Error'}
  /v1/ledger/audit:
    get:
      operationId: runAudit
      tags: [ledger]
      summary: Checks all shards. The ledger is sound only if violations is empty. With currency, currencies has only that one
      parameters:
        - $ref: '#/components/parameters/currency'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AuditReport'}
        default: {$ref: '#/components/responses/Error'}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [administration]
      summary: Reads the cluster metadata linearizably
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [clusterId, version, shardCount, replicaCount, stateMachine, nodes, placement, settings]
                properties:
                  clusterId: {type: string}
                  version: {type: integer, format: int64, minimum: 0}
                  shardCount: {type: integer, format: int64, minimum: 1}
                  replicaCount: {type: integer, format: int64, minimum: 1}
                  stateMachine: {type: string}
                  nodes: {type: array, items: {$ref: '#/components/schemas/NodeInfo'}}
                  placement: {$ref: '#/components/schemas/Placement'}
                  settings: {type: object, additionalProperties: {$ref: '#/components/schemas/Int64'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes:
    post:
      operationId: addNode
      tags: [administration]
      summary: Adds a running node and starts moving replicas to it
      parameters:
        - $ref: '#/components/parameters/expectedVersion'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [id, host, clientPort, httpPort, peerPort]
              properties:
                id: {type: integer, format: int64, minimum: 1}
                host: {type: string}
                clientPort: {type: integer, minimum: 1, maximum: 65535}
                httpPort: {type: integer, minimum: 1, maximum: 65535}
                peerPort: {type: integer, minimum: 1, maximum: 65535}
                zone: {type: string}
                machine: {type: string, description: 'The failure domain that several nodes can share; empty or absent if that is the host'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Change'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}:
    delete:
      operationId: removeNode
      tags: [administration]
      summary: Removes a drained node. Refused with 409 while a shard still has a replica on it
      parameters:
        - $ref: '#/components/parameters/node'
        - $ref: '#/components/parameters/expectedVersion'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Change'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      tags: [administration]
      summary: Starts moving every replica off a node
      parameters:
        - $ref: '#/components/parameters/node'
        - $ref: '#/components/parameters/expectedVersion'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Change'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/replace:
    post:
      operationId: replaceNode
      tags: [administration]
      summary: Adds the node in the body and starts moving the replicas of the node in the path to it
      parameters:
        - $ref: '#/components/parameters/node'
        - $ref: '#/components/parameters/expectedVersion'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [id, host, clientPort, httpPort, peerPort]
              properties:
                id: {type: integer, format: int64, minimum: 1}
                host: {type: string}
                clientPort: {type: integer, minimum: 1, maximum: 65535}
                httpPort: {type: integer, minimum: 1, maximum: 65535}
                peerPort: {type: integer, minimum: 1, maximum: 65535}
                zone: {type: string}
                machine: {type: string, description: 'The failure domain that several nodes can share; empty or absent if that is the host'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Change'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/move:
    post:
      operationId: moveNode
      tags: [administration]
      summary: Registers another host or other ports for a node, which keeps its replicas
      parameters:
        - $ref: '#/components/parameters/node'
        - $ref: '#/components/parameters/expectedVersion'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [host, clientPort, httpPort, peerPort]
              properties:
                host: {type: string}
                clientPort: {type: integer, minimum: 1, maximum: 65535}
                httpPort: {type: integer, minimum: 1, maximum: 65535}
                peerPort: {type: integer, minimum: 1, maximum: 65535}
                machine: {type: string, description: 'If absent, the node keeps its machine while its host stays'}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Change'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/safe-to-stop:
    get:
      operationId: checkSafeToStop
      tags: [administration]
      summary: Succeeds if every shard keeps a healthy majority without the node; otherwise 409
      parameters:
        - $ref: '#/components/parameters/node'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [safe]
                properties:
                  safe: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/leader:
    post:
      operationId: transferLeader
      tags: [administration]
      summary: Makes a node the preferred leader, and replies once it leads
      parameters:
        - $ref: '#/components/parameters/shard'
        - $ref: '#/components/parameters/expectedVersion'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [node]
              properties:
                node: {type: integer, format: int64, minimum: 1}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [shard, leader]
                properties:
                  shard: {type: integer, format: int64, minimum: 0}
                  leader: {type: integer, format: int64, minimum: 1}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/abandon-records:
    post:
      operationId: abandonRecords
      tags: [administration]
      summary: Gives up one range from `lostRecords` in the leader's status, as `fencelog unsafe-recover --abandon-gaps` does
      parameters:
        - $ref: '#/components/parameters/shard'
      requestBody:
        required: true
        content:
          application/json:
            schema: &historyGap
              type: object
              additionalProperties: false
              required: [fromIndex, toIndex, fromOffset, endOffset]
              properties:
                fromIndex: {type: integer, format: int64, minimum: 0}
                toIndex: {type: integer, format: int64, minimum: 0}
                fromOffset: {type: integer, format: int64, minimum: 0}
                endOffset: {type: integer, format: int64, minimum: 0}
      responses:
        '200':
          description: The records are abandoned, and readers can continue at `endOffset`
          content:
            application/json:
              schema: {type: object, required: [endOffset], properties: {endOffset: {type: integer, format: int64}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/confirm-copy:
    post:
      operationId: confirmCopy
      tags: [administration]
      summary: One step of `fencelog confirm-copy`, which first compares the replicas. The shard serves once they vote again
      parameters:
        - $ref: '#/components/parameters/anyShard'
      requestBody:
        required: true
        content:
          application/json:
            schema: &recovery
              type: object
              additionalProperties: false
              required: [node, generation, lastTerm, lastIndex, keptIndex]
              properties:
                node: {type: integer, minimum: 1, description: The receiving node}
                generation: {type: integer, minimum: 1048576, maximum: 2147483647}
                lastTerm: {type: integer, format: int64, minimum: 0, description: From the status of the replica}
                lastIndex: {type: integer, format: int64, minimum: 0, description: From the status of the replica}
                keptIndex: {type: integer, format: int64, minimum: 0, description: Uncommitted entries after it move to a lost-history file}
                deadlineMillis: {type: integer, format: int64, minimum: 0, description: The node refuses the call once the `wallMillis` of its status reaches this}
      responses:
        '200':
          description: The replica is the sole voter
          content:
            application/json:
              schema: {type: object, required: [generation], properties: {generation: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/shards/{shard}/unsafe-recover:
    post:
      operationId: recoverUnsafely
      tags: [administration]
      summary: One step of `fencelog unsafe-recover`, which first compares the replicas. The shard serves from this replica
      parameters:
        - $ref: '#/components/parameters/anyShard'
      requestBody:
        required: true
        content:
          application/json:
            schema: *recovery
      responses:
        '200':
          description: The replica is the sole voter
          content:
            application/json:
              schema: {type: object, required: [generation], properties: {generation: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/config:
    get:
      operationId: getConfig
      tags: [administration]
      summary: Returns every dynamic setting
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Settings'}
        default: {$ref: '#/components/responses/Error'}
  /v1/config/{key}:
    put:
      operationId: setConfig
      tags: [administration]
      summary: Changes one dynamic setting
      parameters:
        - $ref: '#/components/parameters/key'
        - $ref: '#/components/parameters/expectedVersion'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [value]
              properties:
                value:
                  description: An integer, or for preferredLeaderZone the name of a zone; an empty name prefers none
                  anyOf: [{$ref: '#/components/schemas/Int64'}, {type: string}]
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Change'}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      tags: [status]
      summary: Returns the published status of this node
      parameters: [{$ref: '#/components/parameters/probeDisk'}]
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StatusReport'}
        default: {$ref: '#/components/responses/Error'}
  /v1/cluster/status:
    get:
      operationId: getClusterStatus
      tags: [status]
      summary: Fetches the status of every node, waiting up to 1 s
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes: {type: array, items: {$ref: '#/components/schemas/NodeReport'}}
        default: {$ref: '#/components/responses/Error'}
  /livez:
    get:
      operationId: checkLiveness
      tags: [status]
      summary: Succeeds while the process answers HTTP
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [live]
                properties:
                  live: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /readyz:
    get:
      operationId: checkReadiness
      tags: [status]
      summary: Succeeds unless the health of this node is starting or unready; otherwise 503
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [ready]
                properties:
                  ready: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: getMetrics
      tags: [status]
      summary: Returns Prometheus metrics
      responses:
        '200':
          description: Success
          content:
            text/plain: {}
        default: {$ref: '#/components/responses/Error'}
  /:
    get:
      operationId: getStatusPage
      tags: [status]
      summary: Returns the status page
      responses:
        '200':
          description: Success
          content:
            text/html: {}
        default: {$ref: '#/components/responses/Error'}
  /status.js:
    get:
      operationId: getStatusScript
      tags: [status]
      summary: Returns the script of the status page
      responses:
        '200':
          description: Success
          content:
            text/javascript: {}
        default: {$ref: '#/components/responses/Error'}
  /status.css:
    get:
      operationId: getStatusStyles
      tags: [status]
      summary: Returns the styles of the status page
      responses:
        '200':
          description: Success
          content:
            text/css: {}
        default: {$ref: '#/components/responses/Error'}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      tags: [status]
      summary: Returns this file
      responses:
        '200':
          description: Success
          content:
            application/yaml: {}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    mutualTls: {type: mutualTLS}
  parameters:
    probeDisk: {name: probeDisk, in: query, description: 'With 1, an idle node starts a write, so that a later diskLagMillis shows a hung disk', schema: {type: integer, enum: [0, 1]}}
    shard: {name: shard, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
    account: {name: account, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
    currency: {name: currency, in: query, schema: {$ref: '#/components/schemas/Currency'}}
    node: {name: node, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
    clientId: {name: clientId, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    consumer: {name: consumer, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    anyShard: {name: shard, in: path, required: true, description: '-1 is the metadata shard', schema: {type: integer, minimum: -1}}
    key: {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    replay: {name: replay, in: query, description: 'Repeats a request that a recovery or restore has lost. Needs an idempotency key and the role admin', schema: {type: boolean}}
    idempotencyHeader: {name: Idempotency-Key, in: header, description: 'An idempotency key, quoted or not, in place of requestId', schema: {type: string}}
    idempotencyKey: {name: idempotencyKey, in: path, required: true, schema: {$ref: '#/components/schemas/IdempotencyKey'}}
    createdAtMillis: {name: createdAtMillis, in: query, schema: {$ref: '#/components/schemas/KeyTime'}}
    idempotencyKeyQuery: {name: idempotencyKey, in: query, required: true, schema: {$ref: '#/components/schemas/IdempotencyKey'}}
    recordKey: {name: key, in: query, description: The key of the record, schema: {type: string}}
    recordKeyBase64: {name: keyBase64, in: query, description: In place of key, schema: {$ref: '#/components/schemas/Base64'}}
    entryLimit: {name: limit, in: query, description: 'The most entries, unless one record has more. A page also ends at 1,000', schema: {type: integer, minimum: 1, default: 50}}
    before: {name: before, in: query, description: 'The offset of an entry, such as nextBefore', schema: {type: integer, format: int64, minimum: 0}}
    eventLimit: {name: limit, in: query, description: 'The most events. A page also ends at 10,000 events or about 1 MiB', schema: {type: integer, minimum: 1, default: 100}}
    cursor: {name: cursor, in: query, description: 'A nextCursor; start for the oldest readable events; or end', schema: {type: string, default: start}}
    from:
      name: from
      in: query
      description: The first offset
      schema: {type: integer, format: int64, minimum: 0, default: 0}
    generation:
      name: generation
      in: query
      description: From the page that ended at the offset; 0 by default. The call gets HISTORY_LOST if records below the offset were lost since
      schema: {$ref: '#/components/schemas/Generation'}
    limit:
      name: limit
      in: query
      description: The most records. A page also ends at 10,000 records or about 1 MiB (256 KiB with waitMillis)
      schema: {type: integer, minimum: 1, default: 100}
    waitMillis:
      name: waitMillis
      in: query
      description: How long to wait for a record
      schema: {type: integer, minimum: 0, maximum: 30000, default: 0}
    readIndex:
      name: readIndex
      in: query
      description: From getCheckpoint. 409 refuses a change that would undo a later one. Without it, 428 refuses all but registering a checkpoint that was never deleted or lowered
      schema: {type: integer, format: int64, minimum: 0}
    abandonmentReadIndex:
      name: readIndex
      in: query
      description: Required with abandonedCount. A 428 names the value, which every attempt must keep
      schema: {type: integer, format: int64, minimum: 0}
    trimGeneration:
      name: generation
      in: query
      description: The shard's generation, read with trimLimit. If the shard has since lost records below the trim, 410
      schema: {type: integer, format: int64, minimum: 0}
    trimLimit:
      name: trimLimit
      in: query
      description: The lowest of the shard's endOffset and checkpoints, read before the first attempt. No attempt trims past it. Without it, 428
      schema: {type: integer, format: int64, minimum: 0}
    expectedEpoch:
      name: expectedEpoch
      in: query
      description: The epoch to end. If a process has opened a later one, 409. Without it, 428
      schema: {type: integer, format: int64, minimum: 0}
    expectedVersion:
      name: expectedVersion
      in: query
      description: The version from /v1/cluster. The change applies at most once, and only to that version; otherwise 409. Without it, 428, except for a leader transfer
      schema: {type: integer, format: int64, minimum: 1}
    settle:
      name: settle
      in: query
      description: A request to resolve before the read; the reply then has its outcome
      schema: {$ref: '#/components/schemas/RequestId'}
  responses:
    LedgerVerdict:
      description: Success
      content:
        application/json:
          schema: {$ref: '#/components/schemas/LedgerVerdict'}
    Batch:
      description: For each request, in order, the status and body with which it would have been answered alone
      content:
        application/json:
          schema:
            type: object
            required: [responses]
            properties:
              responses:
                type: array
                items:
                  type: object
                  required: [status, body]
                  properties:
                    status: {type: integer}
                    body: {type: object, description: A verdict if status is 200; otherwise an error}
    MessagePairs:
      description: One pair for each shard, in shard order
      content:
        application/json:
          schema:
            type: object
            properties:
              pairs:
                type: array
                items:
                  type: object
                  properties:
                    otherShard: {type: integer, minimum: 0}
                    sentCount: {type: integer, format: int64, minimum: 0}
                    sentHash: {type: integer, format: int64}
                    acknowledgedCount: {type: integer, format: int64, minimum: 0}
                    receivedCount: {type: integer, format: int64, minimum: 0}
                    receivedHash: {type: integer, format: int64}
                    skippedCount: {type: integer, format: int64, minimum: 0}
                    orphanedCount: {type: integer, format: int64, minimum: 0}
    Error:
      description: 4xx for a bad request, 503 to retry through any node. An error is never a verdict
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: {type: string}
              message: {type: string}
              account: {$ref: '#/components/schemas/Int64'}
              key: {type: string, description: 'The record key of an idempotency key; keyBase64 unless it is printable ASCII'}
              keyBase64: {$ref: '#/components/schemas/Base64'}
              operation: {$ref: '#/components/schemas/KeyOperation'}
              idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey'}
              condition: {type: string, description: 'With CONDITION_REQUIRED, the query parameter and its current value'}
              currentEpoch: {type: integer, format: int64, minimum: 0, description: 'With EPOCH_MISMATCH'}
              trimOffset: {type: integer, format: int64, minimum: 0, description: 'With OFFSET_TRIMMED'}
              shard: {type: integer, minimum: 0, description: The shard on which the feed has a gap}
              resumeCursor: {type: string, description: The cursor that continues the feed after that gap}
              survivingOffset: {type: integer, format: int64, minimum: 0, description: 'With HISTORY_LOST of a read or checkpoint: the first lost offset'}
              generation: {$ref: '#/components/schemas/Generation'}
  schemas:
    Base64: {type: string, contentEncoding: base64}
    Name: {type: string, pattern: '^[A-Za-z0-9._-]{1,64}$'}
    IdempotencyKey: {type: string, pattern: '^[ -~]{1,255}$'}
    KeyTime: {$ref: '#/components/schemas/Int64', description: 'When the caller created the request of an idempotency key, in ms since 1970; the same in every attempt'}
    KeyOperation:
      type: string
      enum: [append, transfer, deposit, outgoing_transfer_or_deposit]
      description: With the account or record key, what an answer about an idempotency key concerns
    RequestId:
      type: string
      description: CLIENT:SHARD:EPOCH:SEQUENCE
      pattern: '^[A-Za-z0-9._-]{1,64}:[0-9]{1,9}:[0-9]{1,18}:[0-9]{1,18}$'
    Generation: {type: integer, minimum: 0, maximum: 2147483647, description: 'The last generation at whose start the shard may have lost history, or 0'}
    Int64:
      description: >-
        An integer that can exceed 2^53 - 1, and is then a decimal string. In a request, any integer field may be such a
        string. Accounts are at least 0, and amounts at least 1.
      oneOf:
        - {type: integer, format: int64, minimum: -9007199254740991, maximum: 9007199254740991}
        - {type: string, pattern: '^-?[0-9]{1,19}$'}
    Outcome: {type: string, enum: [committed, never]}
    LedgerStatus:
      type: string
      enum: [ok, insufficient_funds, overflow, malformed, wrong_shard, already_credited, credit_out_of_order, disputed, account_frozen, hold_not_found, exceeds_hold]
    Currency: {type: string, pattern: '^[A-Z0-9]{3,12}$', description: 'Without it, a call uses the unnamed currency'}
    Legs:
      description: In place of creditAccount and amount. All legs are posted, or none
      type: array
      minItems: 1
      maxItems: 16
      items:
        type: object
        additionalProperties: false
        required: [creditAccount, amount]
        properties:
          creditAccount: {$ref: '#/components/schemas/Int64'}
          amount: {$ref: '#/components/schemas/Int64'}
    StatementEntry:
      type: object
      required: [offset, timestampMillis, operation, amount, balanceAfter]
      properties:
        offset: {type: integer, format: int64, minimum: 0}
        timestampMillis: {type: integer, format: int64}
        operation: {type: string, enum: [deposit, withdrawal, transfer, capture, credit, held_credits]}
        amount: {$ref: '#/components/schemas/Int64', description: Negative for a debit}
        balanceAfter: {$ref: '#/components/schemas/Int64'}
        debitAccount: {$ref: '#/components/schemas/Int64', description: The payer of a credit}
        creditAccount: {$ref: '#/components/schemas/Int64', description: The payee of a payment with one leg}
        legs: {$ref: '#/components/schemas/Legs'}
        idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'That of the payment, also for its credit'}
        holdKey: {$ref: '#/components/schemas/IdempotencyKey'}
        requestId: {$ref: '#/components/schemas/RequestId', description: 'That of the payment, also for its credit'}
    LedgerEvent:
      type: object
      description: Besides its position, it has the fields of the call that posted it. It has moved money only if its result is ok
      required: [shard, offset, timestampMillis, requestId, result]
      properties:
        shard: {type: integer, minimum: 0}
        offset: {type: integer, format: int64, minimum: 0}
        timestampMillis: {type: integer, format: int64}
        requestId: {$ref: '#/components/schemas/RequestId'}
        idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey', description: 'For a credit, that of its payment'}
        createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
        operation: {type: string, enum: [deposit, withdrawal, transfer, credit, hold, capture, void, account_settings], description: Absent if the payload is no operation}
        account: {$ref: '#/components/schemas/Int64'}
        debitAccount: {$ref: '#/components/schemas/Int64'}
        creditAccount: {$ref: '#/components/schemas/Int64'}
        legs: {$ref: '#/components/schemas/Legs'}
        amount: {$ref: '#/components/schemas/Int64'}
        currency: {$ref: '#/components/schemas/Currency'}
        holdKey: {$ref: '#/components/schemas/IdempotencyKey'}
        holdCreatedAtMillis: {$ref: '#/components/schemas/KeyTime'}
        timeoutMillis: {type: integer, format: int64}
        overdraftLimit: {$ref: '#/components/schemas/Int64'}
        frozen: {type: boolean}
        memo: {$ref: '#/components/schemas/Base64'}
        pairNumber: {type: integer, format: int64}
        pairNumbers: {type: array, items: {type: integer, format: int64}}
        sourceShard: {type: integer, minimum: 0}
        transferOffset: {type: integer, format: int64, minimum: 0}
        transferRequestId: {$ref: '#/components/schemas/RequestId'}
        legIndex: {type: integer, minimum: 0}
        legCount: {type: integer, minimum: 2}
        result: {$ref: '#/components/schemas/LedgerStatus'}
    Sum:
      description: An integer of up to 128 bits, which is a decimal string beyond 2^53 - 1
      oneOf: [{type: integer}, {type: string, pattern: '^-?[0-9]+$'}]
    AuditReport:
      description: The account count and the amounts at the top level are those of the unnamed currency. See docs/ledger.md
      type: object
      properties:
        shardCount: {type: integer}
        accountCount: {type: integer, format: int64}
        depositedAmount: {$ref: '#/components/schemas/Sum', description: The deposits minus the withdrawals}
        balanceSum: {$ref: '#/components/schemas/Sum'}
        uncreditedAmount: {$ref: '#/components/schemas/Sum'}
        currencies:
          type: array
          items:
            type: object
            properties:
              currency: {$ref: '#/components/schemas/Currency'}
              accountCount: {type: integer, format: int64}
              depositedAmount: {$ref: '#/components/schemas/Sum'}
              balanceSum: {$ref: '#/components/schemas/Sum'}
              uncreditedAmount: {$ref: '#/components/schemas/Sum'}
        uncreditedCount: {type: integer, format: int64}
        heldCount: {type: integer, format: int64, description: The credits that would overflow their account}
        missingCredits: {type: array, items: {type: object}}
        unpaidCredits: {type: array, items: {type: object}}
        orphanedCredits: {type: array, items: {type: object}}
        missingLegs: {type: array, items: {type: object}}
        violations: {type: array, items: {type: string}}
    Settings: {type: object, properties: {preferredLeaderZone: {type: string}}, additionalProperties: {$ref: '#/components/schemas/Int64'}}
    Placement: {type: object, additionalProperties: {type: array, items: {type: integer}}}
    Session:
      type: object
      required: [epoch, shardCount, pendingShards]
      properties:
        epoch: {type: integer, format: int64, minimum: 1}
        shardCount: {type: integer, format: int64, minimum: 1}
        pendingShards: {type: array, items: {type: integer, format: int64, minimum: 0}}
    Verdict:
      type: object
      required: [outcome]
      properties:
        outcome: {$ref: '#/components/schemas/Outcome'}
        key: {type: string, description: 'The record key of an idempotency key; keyBase64 unless it is printable ASCII'}
        keyBase64: {$ref: '#/components/schemas/Base64'}
        operation: {$ref: '#/components/schemas/KeyOperation'}
        idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey'}
        shard: {type: integer, format: int64, minimum: 0}
        offset: {type: integer, format: int64, minimum: 0}
        result: {$ref: '#/components/schemas/Base64'}
        duplicate: {type: boolean, description: 'An earlier attempt committed the request'}
        detailsTrimmed: {type: boolean, description: 'Replaces offset and result after a trim'}
        sessionClosed: {type: boolean, description: 'With never, if the session is closed and every later sequence is never too'}
        nextSequence: {type: integer, format: int64, minimum: 1, description: 'With never, if the sequences before this one are never too'}
    LedgerVerdict:
      type: object
      required: [outcome]
      properties:
        outcome: {$ref: '#/components/schemas/Outcome'}
        account: {$ref: '#/components/schemas/Int64'}
        operation: {$ref: '#/components/schemas/KeyOperation'}
        idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey'}
        shard: {type: integer, format: int64, minimum: 0}
        offset: {type: integer, format: int64, minimum: 0}
        result: {$ref: '#/components/schemas/LedgerStatus'}
        pairNumber: {type: integer, format: int64, description: 'The number for the credit, or the next expected one'}
        pairNumbers: {type: array, items: {type: integer, format: int64}, description: 'With several legs, the number for the credit of each, or 0 for a payee on this shard'}
        timestampMillis: {type: integer, format: int64, description: 'In a lookup with posting, its logged time'}
        posting: {type: object, description: 'In a lookup: operation, result, and the fields of the call that posted it'}
        postingError: {type: string, description: 'In a lookup, the error of reading posting, such as OFFSET_TRIMMED'}
        credited: {type: boolean, description: 'With waitForCredit: whether every payee has the money'}
        duplicate: {type: boolean, description: 'An earlier attempt committed the request'}
        detailsTrimmed: {type: boolean, description: 'Replaces offset and result after a trim'}
        sessionClosed: {type: boolean, description: 'With never, if the session is closed and every later sequence is never too'}
        nextSequence: {type: integer, format: int64, minimum: 1, description: 'With never, if the sequences before this one are never too'}
    Record:
      type: object
      required: [offset, requestId, payload, result, timestampMillis]
      properties:
        offset: {type: integer, format: int64, minimum: 0}
        requestId: {$ref: '#/components/schemas/RequestId'}
        key: {type: string, description: 'Replaced by keyBase64 if the key is not valid UTF-8'}
        keyBase64: {$ref: '#/components/schemas/Base64'}
        payload: {$ref: '#/components/schemas/Base64'}
        result: {$ref: '#/components/schemas/Base64'}
        idempotencyKey: {$ref: '#/components/schemas/IdempotencyKey'}
        createdAtMillis: {$ref: '#/components/schemas/KeyTime'}
        transferRequestId: {type: string, description: "In a credit that the ledger delivered, the request ID of its transfer"}
        timestampMillis: {type: integer, format: int64}
    Shard:
      type: object
      required: [shard, trimOffset, endOffset, checkpoints, generation]
      properties:
        generation: {$ref: '#/components/schemas/Generation'}
        shard: {type: integer, format: int64, minimum: 0}
        trimOffset: {type: integer, format: int64, minimum: 0}
        endOffset: {type: integer, format: int64, minimum: 0}
        checkpoints: {type: object, additionalProperties: {type: integer, format: int64, minimum: 0}}
    Change:
      type: object
      required: [metadataVersion]
      properties:
        metadataVersion: {type: integer, format: int64, minimum: 1}
    NodeInfo:
      type: object
      required: [id, host, clientPort, httpPort, peerPort, zone, draining]
      properties:
        id: {type: integer, format: int64, minimum: 1}
        host: {type: string}
        clientPort: {type: integer, minimum: 1, maximum: 65535}
        httpPort: {type: integer, minimum: 1, maximum: 65535}
        peerPort: {type: integer, minimum: 1, maximum: 65535}
        zone: {type: string}
        machine: {type: string, description: 'The failure domain that several nodes can share; empty or absent if that is the host'}
        draining: {type: boolean}
    NodeReport:
      type: object
      required: [node, status, error]
      properties:
        node: {type: integer, format: int64, minimum: 1}
        status: {oneOf: [{$ref: '#/components/schemas/StatusReport'}, {type: 'null'}]}
        error: {type: [string, 'null']}
    StatusReport:
      type: object
      required: [node, healthy, maxLoopLagMillis, shards]
      properties:
        node: {type: integer, format: int64, minimum: 1}
        healthy: {type: boolean}
        health: {type: string, enum: [starting, unready, degraded, warming_up, normal]}
        phase: {type: string, enum: [starting, running, stopping]}
        maxLoopLagMillis: {type: integer, format: int64, minimum: 0}
        diskLagMillis: {type: integer, format: int64, minimum: 0}
        messages:
          type: object
          description: The messages without a receipt, from the shards that this node leads
          properties:
            undeliveredCount: {type: integer, format: int64, minimum: 0}
            oldestAgeMillis: {type: integer, format: int64, minimum: 0}
            oldestDestination: {type: integer, minimum: -1}
            stoppedPairs:
              type: array
              items:
                type: object
                properties:
                  sourceShard: {type: integer, minimum: 0}
                  destinationShard: {type: integer, minimum: 0}
        problems: {type: array, items: {type: string}}
        unreachablePeers: {type: array, items: {type: integer, format: int64, minimum: 1}}
        clientConnections: {type: integer, format: int64, minimum: 0}
        clusterId: {type: string}
        instanceId: {type: [string, 'null']}
        metadataVersion: {type: integer, format: int64, minimum: 0}
        shardCount: {type: integer, format: int64, minimum: 1}
        replicaCount: {type: integer, format: int64, minimum: 1}
        stateMachine: {type: string}
        nodes: {type: array, items: {$ref: '#/components/schemas/NodeInfo'}}
        placement: {$ref: '#/components/schemas/Placement'}
        counters: {type: object, additionalProperties: {type: integer, format: int64, minimum: 0}}
        metadataShard: {oneOf: [{$ref: '#/components/schemas/ReplicaStatus'}, {type: 'null'}]}
        shards: {type: array, items: {$ref: '#/components/schemas/ReplicaStatus'}}
        diskFull: {type: boolean}
        version: {type: string, description: The release that the node runs}
        wallMillis: {type: integer, format: int64, description: The time on the clock of the node}
        dataDirectory: {type: string, description: The absolute path of the data directory}
        uptimeMillis: {type: integer, format: int64, description: How long ago the node started}
        maxClusterVersion: {type: integer, description: The highest cluster version that the release supports}
        capacity:
          type: object
          description: What a change of nodes is checked against
          properties:
            maxStateBytes: {type: integer, format: int64, description: The state limit; 0 while the node loads}
            spareDiskBytes: {type: integer, format: int64, description: The free space above the reserve}
            volumeId: {type: integer, format: int64, description: Equal for the nodes of one host that share a file system}
            replicas:
              type: array
              items:
                type: object
                properties:
                  shard: {type: integer}
                  stateBytes: {type: integer, format: int64}
                  diskBytes: {type: integer, format: int64}
    ReplicaStatus:
      type: object
      required: [shard, role, term, leader, commitIndex, appliedIndex, uncommittedRecords]
      properties:
        shard: {type: integer}
        role: {type: string, enum: [leader, follower, candidate, learner, recovering]}
        term: {type: integer, format: int64, minimum: 0}
        leader: {type: integer, format: int64, minimum: 0, description: '0 if none is known'}
        commitIndex: {type: integer, format: int64, minimum: 0}
        appliedIndex: {type: integer, format: int64, minimum: 0}
        uncommittedRecords: {type: integer, format: int64, minimum: 0}
        waitingRequests: {type: integer, format: int64, minimum: 0}
        trimOffset: {type: integer, format: int64, minimum: 0}
        endOffset: {type: integer, format: int64, minimum: 0}
        snapshotIndex: {type: integer, format: int64, minimum: 0}
        missingRecords: {type: integer, format: int64, minimum: 0}
        lostRecords: {type: array, items: *historyGap, description: The missing records that no voter and no running replica has}
        stateHash: {$ref: '#/components/schemas/Int64'}
        formatVersion: {type: integer, format: int64, minimum: 1}
        voters: {type: array, items: {type: integer, format: int64, minimum: 1}}
        learners: {type: array, items: {type: integer, format: int64, minimum: 1}}
        checkpoints: {type: object, additionalProperties: {type: integer, format: int64, minimum: 0}}
        generation: {$ref: '#/components/schemas/Generation'}
        log:
          type: object
          properties:
            trusted: {type: boolean}
            lastTerm: {type: integer, format: int64, minimum: 0}
            lastIndex: {type: integer, format: int64, minimum: 0}
            runs:
              type: array
              description: The entries from commitIndex on, divided where any of term, voters and late changes
              items:
                type: object
                properties:
                  term: {type: integer, format: int64, minimum: 0}
                  lastIndex: {type: integer, format: int64, minimum: 0}
                  voters: {type: array, items: {type: integer, format: int64, minimum: 1}}
                  late: {type: boolean, description: Whether the replica stored these entries in a later term}
                  lateAssumed: {type: boolean, description: Whether late is set only because release 0.4.0 stored these entries}
                  swapping: {type: boolean, description: Whether the last voter replaces the one before it}
        keys:
          type: object
          properties:
            count: {type: integer, format: int64, minimum: 0}
            missingCount: {type: integer, format: int64, minimum: 0}
            horizonMillis: {type: integer, format: int64, minimum: 0}
            reconciled: {type: boolean}
            recoveryStage: {type: string, enum: [open, orphans, replays], description: The shard is closed unless this is open}
            orphans:
              type: [object, 'null']
              description: On a leader, the progress of its search for orphaned credits
              properties:
                identifiedCount: {type: integer, format: int64, minimum: 0}
                unidentifiedCount: {type: integer, format: int64, minimum: 0}
                pendingShards: {type: array, items: {type: integer}}
                unreachableShards: {type: array, items: {type: integer}}
            runCount: {type: integer, format: int64, minimum: 0}
            diskBytes: {type: integer, format: int64, minimum: 0}
            memoryBytes: {type: integer, format: int64, minimum: 0}
        problem: {type: [string, 'null']}
        laggingVoters: {type: array, items: {type: integer}, description: 'On a leader, the voters that do not answer or are over a second behind'}
