import { RobotFeed } from "./robot_feed.js";
import { RobotView } from "./robot_view.js";
import { WallView } from "./wall_view.js";

/** @import {Connection} from "/mpdgram/index.js" */
/** @import {Settings} from "./main.js" */

const UPDATE_INTERVAL_MS = 100;

/** What the page shows during one connection: the wall, or one robot. */
export class Workspace {
  #container;
  #connection;
  #settings;
  /** @type {Map<string, RobotFeed>} */
  #feeds = new Map();
  #wall;
  /** @type {WallView | RobotView} */
  #view;
  #timer = setInterval(() => this.#update(), UPDATE_INTERVAL_MS);
  /** The robot on the screen, or null for the wall. @type {RobotFeed | null} */
  shownFeed = null;

  /**
   * @param {HTMLElement} container
   * @param {Connection} connection
   * @param {Settings} settings
   */
  constructor(container, connection, settings) {
    this.#container = container;
    this.#connection = connection;
    this.#settings = settings;
    this.#view = this.#wall = new WallView(connection, {
      selectFeeds: (names) => this.#selectFeeds(names, settings.cameraChannels.slice(0, 1)),
      showRobot: (name, takesOver) => {
        const feed = this.showRobot(name);
        if (takesOver) {
          feed.acquireLease();
        }
      },
    });
    container.replaceChildren(this.#wall.element);
  }

  /** @param {string} name */
  showRobot(name) {
    const [feed] = this.#selectFeeds([name], this.#settings.cameraChannels);
    const showWall = () => this.#setView(this.#wall, null);
    feed.leaseError = "";
    this.#setView(
      new RobotView(this.#connection, feed, this.#settings.commandChannel, showWall),
      feed,
    );
    return feed;
  }

  close() {
    clearInterval(this.#timer);
    this.#view.close();
    this.#selectFeeds([], []);
    this.#container.replaceChildren();
  }

  /**
   * @param {WallView | RobotView} view
   * @param {RobotFeed | null} feed
   */
  #setView(view, feed) {
    this.#view.close();
    this.#view = view;
    this.shownFeed = feed;
    this.#container.replaceChildren(view.element);
    this.#update();
  }

  /**
   * @param {string[]} names
   * @param {number[]} channels
   */
  #selectFeeds(names, channels) {
    for (const [name, feed] of this.#feeds) {
      if (!names.includes(name)) {
        feed.close();
        this.#feeds.delete(name);
      }
    }
    return names.map((name) => {
      const feed = this.#feeds.get(name) ?? new RobotFeed(this.#connection, name);
      this.#feeds.set(name, feed);
      feed.setCameras(channels);
      return feed;
    });
  }

  #update() {
    this.#view.update();
    this.#feeds.forEach((feed) => feed.updateCameras());
  }
}
