import { capitalizeText, findElement, setText } from "./dom.js";

const TITLES = { signIn: "Sign in", renewal: "Renew your grant", reconnect: "Reconnecting…" };

/** Shows the browser's public key, and takes a first grant or a renewal. */
export class SignInDialog {
  /** @type {HTMLDialogElement} */
  #dialog = findElement(document, ".sign-in");
  /** @type {HTMLTextAreaElement} */
  #input = findElement(this.#dialog, "#grant");
  #isRequired = false;

  /**
   * @param {string} publicKey
   * @param {string} grantUrl Empty without a sign-on service.
   * @param {(grant: string | null) => void} submitGrant It gets null for the sign-on service.
   */
  constructor(publicKey, grantUrl, submitGrant) {
    const dialog = this.#dialog;
    /** @type {HTMLInputElement} */
    const keyField = findElement(dialog, "#public-key");
    const form = /** @type {HTMLFormElement} */ (findElement(dialog, "form"));
    keyField.value = publicKey;
    setText(
      dialog,
      ".grant-command",
      `mpdgram grant --issuer-key issuer.pem --name NAME --role driver \\\n` +
        `  --robots '*' --public-key ${publicKey}`,
    );
    findElement(dialog, ".copy-button").onclick = () => {
      keyField.select();
      navigator.clipboard.writeText(publicKey);
    };
    findElement(dialog, ".sign-on").hidden = grantUrl === "";
    findElement(dialog, ".sign-on a").setAttribute("href", grantUrl);
    findElement(dialog, ".sign-on-button").onclick = () => submitGrant(null);
    findElement(dialog, ".cancel-button").onclick = () => this.close();
    form.onsubmit = (event) => {
      event.preventDefault();
      submitGrant(this.#input.value.replace(/\s/g, ""));
    };
    this.#input.onkeydown = (event) => {
      if (event.key === "Enter") {
        event.preventDefault();
        form.requestSubmit();
      }
    };
    dialog.onclose = () => this.#isRequired && !dialog.open && dialog.showModal();
  }

  /**
   * @param {keyof typeof TITLES} purpose Only a renewal can be dismissed.
   * @param {string} message
   */
  show(purpose, message = "") {
    this.#isRequired = purpose !== "renewal";
    setText(this.#dialog, "h1", TITLES[purpose]);
    setText(this.#dialog, ".sign-in-message", capitalizeText(message));
    findElement(this.#dialog, "fieldset").hidden = purpose === "reconnect";
    findElement(this.#dialog, ".cancel-button").hidden = this.#isRequired;
    if (!this.#dialog.open) {
      this.#dialog.showModal();
      this.#input.focus();
    }
  }

  close() {
    this.#isRequired = false;
    this.#input.value = "";
    this.#dialog.close();
  }
}
