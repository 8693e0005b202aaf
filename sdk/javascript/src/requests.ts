// IndexedDB's requests and transactions, as promises.

export function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => {
      resolve(request.result);
    };
    request.onerror = (event) => {
      // The transaction goes on, and so may read other entries.
      event.preventDefault();
      reject(request.error ?? new Error("a request has failed"));
    };
  });
}

export function ended(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => {
      reject(transaction.error ?? new Error("a commit was aborted"));
    };
  });
}
