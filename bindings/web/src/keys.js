import { decodeBase64, encodeBase64 } from "./encoding.js";

const ALGORITHM = "Ed25519";

/**
 * Returns a key pair whose private key no script can read. IndexedDB can store it.
 * @returns {Promise<CryptoKeyPair>}
 */
export function createKeyPair() {
  return crypto.subtle.generateKey(ALGORITHM, false, ["sign", "verify"]);
}

/**
 * Returns the text that `mpdgram grant --public-key` takes.
 * @param {CryptoKeyPair} keyPair
 */
export async function exportPublicKey(keyPair) {
  return encodeBase64(await crypto.subtle.exportKey("raw", keyPair.publicKey));
}

/**
 * Returns the signature that lets the console's operator key use `grant` until the expiry.
 * @param {CryptoKeyPair} keyPair
 * @param {string} grant
 * @param {import("./records.js").Challenge} challenge
 */
export async function signDelegation(keyPair, grant, { operatorKey, expiryTime }) {
  const encoder = new TextEncoder();
  const expiry = new DataView(new ArrayBuffer(8));
  expiry.setBigUint64(0, BigInt(expiryTime));
  const message = new Uint8Array([
    ...encoder.encode("mpdgram delegation"),
    ...decodeBase64(operatorKey),
    ...new Uint8Array(expiry.buffer),
    ...encoder.encode(grant),
  ]);
  return encodeBase64(await crypto.subtle.sign(ALGORITHM, keyPair.privateKey, message));
}
