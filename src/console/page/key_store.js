import { createKeyPair } from "/mpdgram/index.js";

const STORE_NAME = "keys";
const KEY_NAME = "operator";

/**
 * @template Value
 * @param {IDBRequest<Value>} request
 * @returns {Promise<Value>}
 */
function waitForResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/**
 * Returns this browser's key pair, which all of its tabs share and no script can export.
 * @returns {Promise<CryptoKeyPair>}
 */
export async function loadKeyPair() {
  const opening = indexedDB.open("mpdgram");
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
  const [database, newKeyPair] = await Promise.all([waitForResult(opening), createKeyPair()]);
  // One transaction reads and writes, so two new tabs agree.
  const store = database.transaction(STORE_NAME, "readwrite").objectStore(STORE_NAME);
  const keyPair = await waitForResult(store.get(KEY_NAME));
  if (keyPair === undefined) {
    await waitForResult(store.add(newKeyPair, KEY_NAME));
  }
  database.close();
  return keyPair ?? newKeyPair;
}
