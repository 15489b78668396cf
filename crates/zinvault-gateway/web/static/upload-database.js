/**
 * @file Keeps uploads in IndexedDB, so that they survive a reload. A failure, such as a full quota, loses only that.
 *
 * The store `uploads` has the small records. `contents` has the bytes of each unsaved upload, written once.
 */

/** @typedef {"uploads" | "contents"} StoreName */

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
function waitForRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

async function openDatabase() {
  const request = indexedDB.open("zinvault", 1);
  request.onupgradeneeded = () => ["uploads", "contents"].forEach((name) => request.result.createObjectStore(name));
  return waitForRequest(request);
}

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/**
 * Runs one request in a transaction of its own. Returns undefined if that fails.
 * @template T
 * @param {StoreName} storeName
 * @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest
 */
export async function accessStore(storeName, createRequest) {
  try {
    const transaction = (await (database ??= openDatabase())).transaction(storeName, "readwrite");
    const request = createRequest(transaction.objectStore(storeName));
    transaction.commit();
    return await waitForRequest(request);
  } catch (error) {
    console.warn(`cannot access object store ${storeName}`, error);
    return undefined;
  }
}
