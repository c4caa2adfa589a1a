// The reference page of `mpdgram console`. This file keeps it signed in and connected.

import { connect, ConsoleError, exportPublicKey } from "/mpdgram/index.js";
import { capitalizeText, findElement, setText } from "./dom.js";
import { loadKeyPair } from "./key_store.js";
import { SignInDialog } from "./sign_in_dialog.js";
import { Workspace } from "./workspace.js";

/** @import {Connection} from "/mpdgram/index.js" */

/**
 * @typedef {object} Settings
 * @property {number[]} cameraChannels
 * @property {number} commandChannel
 * @property {string} grantUrl Empty without a sign-on service.
 */

/** A grant is useless without the private key, so it needs no safer storage. */
const GRANT_STORAGE_KEY = "mpdgram-grant";
/** Set from a sign-out until the person signs in, so that no reload or new tab signs in again. */
const SIGN_OUT_STORAGE_KEY = "mpdgram-signed-out";
const RETRY_DELAY_MS = 2000;
/** A sign-on service is asked at half of the remaining validity, and at least this often. */
const MAX_RENEWAL_DELAY_MS = 60_000;
const EXPIRY_WARNING_MS = 120_000;
const FETCH_TIMEOUT_MS = 5000;

class Application {
  #settings;
  #keyPair;
  #publicKey;
  #dialog;
  /** @type {{connection: Connection, workspace: Workspace} | null} */
  #session = null;
  /** @type {{name: string, error: string} | null} The robot to show after a reconnect. */
  #interruptedRobot = null;
  /** Of the next automatic renewal or reconnect. */
  #timer = 0;
  /** @type {Promise<void>} Grants are applied one at a time. */
  #latestAttempt = Promise.resolve();
  /** Why the latest automatic renewal has failed. */
  #renewalError = "";
  /** A sign-out aborts the attempts that were queued before it. */
  #attemptController = new AbortController();

  /**
   * @param {Settings} settings
   * @param {CryptoKeyPair} keyPair
   * @param {string} publicKey
   */
  constructor(settings, keyPair, publicKey) {
    this.#settings = settings;
    this.#keyPair = keyPair;
    this.#publicKey = publicKey;
    this.#dialog = new SignInDialog(publicKey, settings.grantUrl, (grant) =>
      this.#queueGrant(grant, true),
    );
    findElement(document, ".renew-button").onclick = () =>
      this.#dialog.show("renewal", this.#renewalError);
    // The tabs of a browser share one person's key, and so also renew and sign out together.
    const signOutChannel = new BroadcastChannel("mpdgram-sign-out");
    signOutChannel.onmessage = () => this.#signOut();
    findElement(document, ".sign-out-button").onclick = () => {
      localStorage.setItem(SIGN_OUT_STORAGE_KEY, "true");
      storeGrant(null);
      signOutChannel.postMessage(null);
      this.#signOut();
    };
    addEventListener("storage", ({ key, newValue }) => {
      if (key === GRANT_STORAGE_KEY && newValue !== null) {
        this.resumeSession();
      }
    });
    setInterval(() => this.#updateIdentity(), 500);
  }

  /** Signs in without the person's help, if that is possible. */
  resumeSession() {
    const grant = localStorage.getItem(GRANT_STORAGE_KEY);
    if (grant !== null || this.#canAskService()) {
      this.#queueGrant(grant, false);
    } else if (this.#session === null) {
      this.#dialog.show("signIn");
    }
  }

  /** Returns whether the page may get a grant without the person's request. */
  #canAskService() {
    return this.#settings.grantUrl !== "" && localStorage.getItem(SIGN_OUT_STORAGE_KEY) === null;
  }

  #signOut() {
    this.#attemptController.abort();
    this.#attemptController = new AbortController();
    clearTimeout(this.#timer);
    this.#session?.connection.close();
    this.#interruptedRobot = null;
    this.#dialog.show("signIn");
  }

  /**
   * @param {string | null} grant Null asks the sign-on service.
   * @param {boolean} isRequested Whether the person waits for the result.
   */
  #queueGrant(grant, isRequested) {
    const { signal } = this.#attemptController;
    this.#latestAttempt = this.#latestAttempt.then(async () => {
      try {
        await this.#applyGrant(grant ?? (await this.#fetchGrant(signal)), signal);
        signal.throwIfAborted();
        this.#renewalError = "";
        if (isRequested) {
          localStorage.removeItem(SIGN_OUT_STORAGE_KEY);
          storeGrant(grant);
          this.#dialog.close();
        }
      } catch (error) {
        if (signal.aborted) {
          return;
        }
        this.#handleFailure(/** @type {Error} */ (error), grant, isRequested);
      }
      this.#scheduleAttempt();
      this.#updateIdentity();
    });
  }

  /** @param {AbortSignal} signOutSignal */
  async #fetchGrant(signOutSignal) {
    const url = new URL(this.#settings.grantUrl);
    url.searchParams.set("key", this.#publicKey);
    const signal = AbortSignal.any([signOutSignal, AbortSignal.timeout(FETCH_TIMEOUT_MS)]);
    const response = await fetch(url, { credentials: "include", cache: "no-store", signal }).catch(
      () => null,
    );
    if (!response?.ok) {
      const cause = response ? `answers with status ${response.status}` : "does not answer";
      throw new Error(`the sign-on service ${cause}`);
    }
    return response.text();
  }

  /**
   * @param {string} grant
   * @param {AbortSignal} signOutSignal
   */
  async #applyGrant(grant, signOutSignal) {
    signOutSignal.throwIfAborted();
    if (this.#session !== null) {
      await this.#session.connection.renewGrant(grant);
      return;
    }
    const connection = await connect({ grant, keyPair: this.#keyPair });
    if (signOutSignal.aborted) {
      connection.close();
      return;
    }
    const workspace = new Workspace(findElement(document, "main"), connection, this.#settings);
    this.#session = { connection, workspace };
    connection.onclose = (error) => this.#handleClose(workspace, error);
    this.#dialog.close();
    // It is only watched: taking it again is the person's decision, so a preemption stays final.
    if (this.#interruptedRobot !== null) {
      workspace.showRobot(this.#interruptedRobot.name).leaseError = this.#interruptedRobot.error;
      this.#interruptedRobot = null;
    }
  }

  /** A stored grant, which the person has pasted, takes precedence over the sign-on service. */
  #scheduleAttempt() {
    clearTimeout(this.#timer);
    const hasStoredGrant = localStorage.getItem(GRANT_STORAGE_KEY) !== null;
    const hasService = this.#canAskService();
    if (this.#session === null ? hasStoredGrant || hasService : !hasStoredGrant && hasService) {
      const remainingMs = (this.#session?.connection.identity.expiryTime ?? 0) - Date.now();
      const delayMs = Math.min(Math.max(remainingMs / 2, RETRY_DELAY_MS), MAX_RENEWAL_DELAY_MS);
      this.#timer = setTimeout(() => this.resumeSession(), delayMs);
    }
  }

  /**
   * @param {Error} error
   * @param {string | null} grant
   * @param {boolean} isRequested
   */
  #handleFailure(error, grant, isRequested) {
    if (isRequested) {
      this.#dialog.show(this.#session === null ? "signIn" : "renewal", error.message);
    } else if (this.#session === null) {
      this.#dialog.show(isTransient(error) ? "reconnect" : "signIn", error.message);
    } else {
      this.#renewalError = error.message;
    }
    if (isRefusal(error) && grant === localStorage.getItem(GRANT_STORAGE_KEY)) {
      storeGrant(null);
    }
  }

  /**
   * @param {Workspace} workspace
   * @param {ConsoleError | null} error Null after a sign-out.
   */
  #handleClose(workspace, error) {
    const feed = workspace.shownFeed;
    this.#interruptedRobot = feed && error && { name: feed.robot.name, error: feed.leaseError };
    this.#session = null;
    workspace.close();
    clearTimeout(this.#timer);
    this.#dialog.show(isTransient(error) ? "reconnect" : "signIn", error?.message);
    if (error !== null) {
      this.#scheduleAttempt();
    }
    this.#updateIdentity();
  }

  #updateIdentity() {
    const identity = this.#session?.connection.identity;
    findElement(document, ".identity").hidden = identity === undefined;
    if (identity === undefined) {
      return;
    }
    const remainingMs = Math.max(identity.expiryTime - Date.now(), 0);
    const isAutomatic =
      this.#settings.grantUrl !== "" && localStorage.getItem(GRANT_STORAGE_KEY) === null;
    setText(document, ".identity-name", identity.name);
    setText(document, ".identity-role", identity.role);
    if (isAutomatic && this.#renewalError === "") {
      setText(document, ".identity-expiry", "Grant renews itself", "idle");
    } else {
      const level = isAutomatic || remainingMs < EXPIRY_WARNING_MS ? "warning" : "idle";
      setText(document, ".identity-expiry", `Grant ends in ${formatValidity(remainingMs)}`, level);
    }
  }
}

/** @param {string | null} grant */
function storeGrant(grant) {
  if (grant === null) {
    localStorage.removeItem(GRANT_STORAGE_KEY);
  } else {
    localStorage.setItem(GRANT_STORAGE_KEY, grant);
  }
}

/**
 * Returns true if another attempt with the same grant would also fail.
 * @param {Error} error
 */
function isRefusal(error) {
  return error instanceof ConsoleError && ["unauthorized", "expired"].includes(error.code);
}

/**
 * Returns true if the console, and not the grant, is the cause.
 * @param {Error | null} error
 */
function isTransient(error) {
  return error instanceof ConsoleError && !isRefusal(error);
}

/** @param {number} durationMs */
function formatValidity(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 120) {
    return `${seconds} s`;
  }
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

try {
  if (!("VideoDecoder" in window)) {
    throw new Error("this page needs a browser with WebCodecs, and HTTPS or a loopback address");
  }
  const [response, keyPair] = await Promise.all([fetch("settings.json"), loadKeyPair()]);
  new Application(await response.json(), keyPair, await exportPublicKey(keyPair)).resumeSession();
} catch (error) {
  const message = document.createElement("p");
  message.className = "empty-wall";
  message.textContent = capitalizeText(/** @type {Error} */ (error).message);
  findElement(document, "main").replaceChildren(message);
}
