import { cloneTemplate, findElement, setText } from "./dom.js";
import { getPathLevel } from "./robot_feed.js";

/** @import {Connection} from "/mpdgram/index.js" */
/** @import {RobotFeed} from "./robot_feed.js" */

/** Each one costs its robot's uplink, the last hop and a decoder. */
const MAX_TILE_COUNT = 12;
/** Of Connection.robotNames. */
const MAX_LISTED_COUNT = 1000;
/** It puts robot-2 before robot-10. */
const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * @typedef {object} WallActions
 * @property {(names: string[]) => RobotFeed[]} selectFeeds Observes exactly those robots.
 * @property {(name: string, takesOver: boolean) => void} showRobot
 */

/** The first camera of each robot of the grant, one screen at a time. */
export class WallView {
  element = cloneTemplate("wall");
  /** @type {HTMLInputElement} */
  #filter = findElement(this.element, "input");
  #connection;
  #actions;
  #firstIndex = 0;
  /** @type {{feed: RobotFeed, element: HTMLElement}[]} */
  #tiles = [];

  /**
   * @param {Connection} connection
   * @param {WallActions} actions
   */
  constructor(connection, actions) {
    this.#connection = connection;
    this.#actions = actions;
    this.#filter.oninput = () => (this.#firstIndex = 0);
    findElement(this.element, "form").onsubmit = (event) => {
      event.preventDefault();
      const text = this.#filter.value.trim();
      if (text !== "") {
        actions.showRobot(text, false);
      }
    };
    findElement(this.element, ".previous-button").onclick = () =>
      (this.#firstIndex = Math.max(this.#firstIndex - MAX_TILE_COUNT, 0));
    findElement(this.element, ".next-button").onclick = () => (this.#firstIndex += MAX_TILE_COUNT);
  }

  update() {
    const allNames = this.#listNames();
    const lastScreenIndex = Math.max(Math.ceil(allNames.length / MAX_TILE_COUNT) - 1, 0);
    this.#firstIndex = Math.min(this.#firstIndex, lastScreenIndex * MAX_TILE_COUNT);
    const names = allNames.slice(this.#firstIndex, this.#firstIndex + MAX_TILE_COUNT);
    const feeds = this.#actions.selectFeeds(names);
    if (
      feeds.length !== this.#tiles.length ||
      feeds.some((feed, index) => feed !== this.#tiles[index].feed)
    ) {
      this.#tiles = feeds.map((feed) => ({ feed, element: this.#createTile(feed) }));
      const elements = this.#tiles.map(({ element }) => element);
      findElement(this.element, ".tiles").replaceChildren(...elements);
    }
    const isPartial = names.length < allNames.length;
    const range = isPartial ? `${this.#firstIndex + 1}–${this.#firstIndex + names.length} of ` : "";
    const noun = allNames.length === 1 ? "robot" : "robots";
    const isCapped = this.#connection.robotNames.length >= MAX_LISTED_COUNT;
    const remark = isCapped ? " listed. Enter a whole name for any other" : "";
    setText(this.element, ".robot-count", `${range}${allNames.length} ${noun}${remark}`);
    for (const [selector, disabled] of Object.entries({
      ".previous-button": this.#firstIndex === 0,
      ".next-button": this.#firstIndex + names.length === allNames.length,
    })) {
      Object.assign(findElement(this.element, selector), { hidden: !isPartial, disabled });
    }
    findElement(this.element, ".empty-wall").hidden = names.length > 0;
    this.#tiles.forEach(({ feed, element }) => updateTile(feed, element));
  }

  close() {
    this.#tiles = [];
  }

  #listNames() {
    const text = this.#filter.value.trim().toLowerCase();
    return this.#connection.robotNames
      .filter((name) => name.toLowerCase().includes(text))
      .sort(NAME_COLLATOR.compare);
  }

  /** @param {RobotFeed} feed */
  #createTile(feed) {
    const { name } = feed.robot;
    const tile = cloneTemplate("tile");
    const picture = findElement(tile, ".tile-picture");
    tile.dataset.robot = name;
    setText(tile, "h2", name);
    picture.append(feed.cameras[0].element);
    picture.ariaLabel = `Watch ${name}`;
    picture.onclick = () => this.#actions.showRobot(name, false);
    findElement(tile, ".takeover-button").onclick = () => this.#actions.showRobot(name, true);
    return tile;
  }
}

/**
 * @param {RobotFeed} feed
 * @param {HTMLElement} tile
 */
function updateTile(feed, tile) {
  const { text, level } = feed.describeStatus();
  setText(tile, ".tile-status", text, level);
  feed.updateTakeoverButton(findElement(tile, ".takeover-button"));
  const paths = feed.getLinkQuality()?.paths ?? [];
  const lights = findElement(tile, ".modem-lights");
  const title = paths.map(({ name, status }) => `${name}: ${status}`).join("\n");
  if (lights.title !== title) {
    lights.title = title;
    lights.replaceChildren(
      ...paths.map(({ status }) => {
        const light = document.createElement("span");
        light.className = "light";
        light.dataset.level = getPathLevel(status);
        return light;
      }),
    );
  }
}
