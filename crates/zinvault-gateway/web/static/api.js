/** @file Calls the gateway. `openapi.json` specifies the types. */

/**
 * @typedef {{stage: "sending" | "sent" | "recorded"}
 *   | {stage: "sealed", replica_count: number}
 *   | {stage: "buried", depth: number, confirmation_depth: number}} Progress
 * @typedef {{file_id: string, state: "pending", progress: Progress}} Pending
 * @typedef {{operator_id: string}} Replica
 * @typedef {{file_id: string, size: number, state: "pending" | "saved", replicas: Replica[],
 *   availability?: "available" | "unreachable" | "expired"}} FileStatus
 * @typedef {{height: number, timestamp_ms: number, deal_count: number, repair_backlog: number}} BlockActivity
 * @typedef {{file_id: string, size: number, sha256: string, account_id: string, price: number, recorded_at: string,
 *   expires_at: string, block_height: number, confirmation_depth: number, replicas: Replica[]}} Receipt
 */

/** An error response of the gateway. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {{error?: {message: string}} | null} body
   */
  constructor(status, body) {
    super(body?.error?.message ?? `HTTP status ${status}`);
    this.isTemporary = status === 429 || status >= 500;
  }
}

/**
 * @template T
 * @param {string} path
 * @param {RequestInit} [options]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, options) {
  const response = await fetch(path, options);
  if (!response.ok) throw new ApiError(response.status, await response.json().catch(() => null));
  return response.json();
}

/**
 * Uses `XMLHttpRequest`, because `fetch` does not report the progress of a request body.
 * @param {File} file
 * @param {string} token
 * @param {(fraction: number) => void} reportProgress
 * @returns {Promise<Pending>}
 */
export function sendFile(file, token, reportProgress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("POST", "v1/files?wait=false");
    request.setRequestHeader("Authorization", `Bearer ${token}`);
    request.responseType = "json";
    request.upload.onprogress = (event) => reportProgress(event.loaded / Math.max(event.total, 1));
    request.onerror = () => reject(new Error("the connection to the gateway failed"));
    request.onload = () =>
      request.status === 202 ? resolve(request.response) : reject(new ApiError(request.status, request.response));
    request.send(file);
  });
}

/** @param {number} delayMs */
export function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
