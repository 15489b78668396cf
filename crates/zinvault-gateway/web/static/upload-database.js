/**
 * @file Keeps uploads in IndexedDB, so that they survive a reload. A failure, such as a full quota, loses only that.
 *
 * The store `uploads` has the small records. `contents` has the bytes of each unsaved upload, written once.
 */

/** @typedef {"uploads" | "contents"} StoreName */

/** @returns {Promise<IDBDatabase>} */
function openDatabase() {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open("zinvault", 1);
    request.onupgradeneeded = () => ["uploads", "contents"].forEach((name) => request.result.createObjectStore(name));
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/**
 * Runs one transaction, and returns the result of the returned request once it has committed, or else undefined.
 * @template T
 * @param {StoreName} storeName
 * @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest
 * @returns {Promise<T | undefined>}
 */
export async function accessStore(storeName, createRequest) {
  try {
    const transaction = (await (database ??= openDatabase())).transaction(storeName, "readwrite");
    const request = createRequest(transaction.objectStore(storeName));
    transaction.commit();
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  } catch (error) {
    console.warn(`cannot access object store ${storeName}`, error);
    return undefined;
  }
}
