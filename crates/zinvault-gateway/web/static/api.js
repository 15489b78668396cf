/** @file Calls the gateway. `openapi.json` specifies the types. */

/**
 * @typedef {{stage: "sending" | "sent" | "recorded"}
 *   | {stage: "sealed", replica_count: number}
 *   | {stage: "buried", depth: number, confirmation_depth: number}} Progress
 * @typedef {{file_id: string, state: "pending", progress: Progress, name_id?: string,
 *   acceptance: {accepted_at: string}}} Pending
 * @typedef {{name?: string | null, site?: string | null, region?: string | null}} Declaration
 * @typedef {{operator_id: string, owner_id?: string} & Declaration} Replica
 * @typedef {{file_id: string, size: number, state: "pending" | "saved", replicas: Replica[], expires_at?: string,
 *   standbys?: Replica[], availability?: "available" | "unreachable" | "expired" | "withheld",
 *   may_be_renewed?: true}} FileStatus
 * @typedef {{height: number, timestamp_ms: number, deal_count: number, repair_backlog: number}} BlockActivity
 * @typedef {{file_id: string, size: number, sha256: string, account_id: string, price: number, recorded_at: string,
 *   expires_at: string, block_height: number, confirmation_depth: number, replicas: Replica[],
 *   bundle?: {files: BundleFile[], price: number}, acceptance?: {accepted_at: string, key_confirmed: boolean}}} Receipt
 * @typedef {{path?: string, file_id: string, sha256: string, size: number}} BundleFile
 * @typedef {{path: string, file_id: string, sha256: string, size: number, modified_at: string | null,
 *   expires_at: string | null, encrypted: boolean}} ListedFile
 * @typedef {{files: ListedFile[], next_cursor: string | null,
 *   former_file?: {path: string, expires_at: string | null}}} FilePage
 * @typedef {{price_per_file: number, price_per_byte: number, max_file_bytes: number, retention_ms: number}} Prices
 * @typedef {{token?: string, signal?: AbortSignal, body?: Blob, range?: string, fileKey?: string}} RequestOptions
 */

/** A response whose headers take longer counts as a failed connection. */
const RESPONSE_TIMEOUT_MS = 60_000;
const DEFAULT_RETRY_DELAY_S = 2;

/** A failure with an error code of the gateway or of `errors.js`. */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   * @param {number | null} retryDelayMs Null if the same request cannot succeed later.
   */
  constructor(code, message = "", retryDelayMs = null) {
    super(message);
    this.code = code;
    this.retryDelayMs = retryDelayMs;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

function createConnectionError() {
  return new ApiError("no_connection", "", 1000 * DEFAULT_RETRY_DELAY_S);
}

/**
 * @param {number} status
 * @param {{error?: {code: string, message: string}} | null} body Null if it is not JSON, as from a proxy.
 * @param {string | null} retryAfter
 */
function createResponseError(status, body, retryAfter) {
  const isTemporary = status === 429 || status >= 500;
  const proxyCode = status === 413 ? "file_too_large" : isTemporary ? "no_connection" : "unknown";
  const { code = proxyCode, message = `HTTP status ${status}` } = body?.error ?? {};
  // In an outage, a gateway cannot prove that an order still holds, so it refuses the read with status 503.
  if (code === "unavailable" && message.includes("was withheld")) return new ApiError("withheld");
  return new ApiError(code, message, isTemporary ? 1000 * (Number(retryAfter) || DEFAULT_RETRY_DELAY_S) : null);
}

/**
 * Returns a successful response, or the 416 that any range of an empty file gets.
 * @param {string} path
 * @param {RequestOptions} options
 */
export async function sendRequest(path, { token, signal, body, range, fileKey } = {}) {
  const headers = {
    ...(token && { Authorization: `Bearer ${token}` }),
    ...(range && { Range: range }),
    ...(fileKey && { "Zinvault-File-Key": fileKey }),
  };
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), RESPONSE_TIMEOUT_MS);
  const anySignal = AbortSignal.any(signal ? [signal, timeout.signal] : [timeout.signal]);
  const method = body ? "POST" : "GET";
  const response = await fetch(path, { method, headers, body, cache: "no-store", signal: anySignal })
    .catch(() => Promise.reject(signal?.aborted ? signal.reason : createConnectionError()))
    .finally(() => clearTimeout(timer));
  if (response.ok || response.status === 416) return response;
  const errorBody = await response.json().catch(() => null);
  throw createResponseError(response.status, errorBody, response.headers.get("Retry-After"));
}

/**
 * Turns a failure in mid-body into an `ApiError`.
 * @template T
 * @param {Promise<T>} body
 */
export function receiveBody(body) {
  return body.catch((error) => Promise.reject(error.name === "AbortError" ? error : createConnectionError()));
}

/**
 * @template T
 * @param {string} path
 * @param {RequestOptions} [options]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, options) {
  return receiveBody((await sendRequest(path, options)).json());
}

/**
 * @param {Record<string, string>} query
 * @param {RequestOptions} options
 * @returns {Promise<FilePage>}
 */
export function listFiles(query, options) {
  return fetchJson(`v1/account/files?${new URLSearchParams(query)}`, options);
}

/**
 * Uses `XMLHttpRequest`, because `fetch` does not report the progress of a request body.
 * @param {Blob} content
 * @param {{name: string, replaces?: string, isPrivate?: boolean, isBundle?: boolean}} query
 * @param {string} token
 * @param {(fraction: number) => void} reportProgress
 * @returns {Promise<Pending>}
 */
export function sendFile(content, { name, replaces, isPrivate, isBundle }, token, reportProgress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    const query = { wait: "false", name, ...(replaces && { replaces }), ...(isPrivate && { encrypt: "true" }) };
    request.open("POST", `v1/${isBundle ? "bundles" : "files"}?${new URLSearchParams(query)}`);
    request.setRequestHeader("Authorization", `Bearer ${token}`);
    // A saved web page has a multipart type, which the gateway would take for a form.
    if (!isBundle && content.type.startsWith("multipart/"))
      request.setRequestHeader("Content-Type", "application/octet-stream");
    request.responseType = "json";
    request.upload.onprogress = (event) => reportProgress(event.loaded / Math.max(event.total, 1));
    request.onabort = request.onerror = () => reject(createConnectionError());
    request.onload = () =>
      request.status === 202
        ? resolve(request.response)
        : reject(createResponseError(request.status, request.response, request.getResponseHeader("Retry-After")));
    request.send(content);
  });
}

/** @param {number} delayMs */
export function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * Runs `task` on each of `items`, in order, with at most `concurrency` calls at a time.
 * @template T
 * @param {T[]} items
 * @param {number} concurrency
 * @param {(item: T) => Promise<void>} task
 */
export async function runConcurrently(items, concurrency, task) {
  const remainingItems = items.values();
  const runWorker = async () => {
    for (const item of remainingItems) await task(item);
  };
  await Promise.all(Array.from({ length: concurrency }, runWorker));
}
