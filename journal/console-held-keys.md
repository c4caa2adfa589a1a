# Which keys are held

## The problem

The page took a key for held from its `keydown` to its `keyup`. A browser's menu, a drag and another program's keyboard grab all take the `keyup` without a `blur`,
so the robot kept full throttle ([the bug](bugs/r5-H1-released-key-keeps-driving.md)). No script can poll a key.

## The bound

Hold W, and tap A. From then on no key repeats. If another program now grabs the keyboard and W is released, the page gets no event at all: exactly what it gets while W stays held.
No rule can both drive on in the one case and stop in the other. What remains is to make that case rare, and to limit it.

Later events do not help. In a Chromium window with a listener for every event of `window`, neither a grab nor its end caused one, and `hasFocus` and `:hover` stayed true.
A key event describes only its own key and the modifiers. A driver who steers afterwards therefore looks the same with and without W.

`tests/known_issues/test_console_issues.py` has both sides as expected failures. A lost release lasts up to 10 s. A key that is held without repeats brakes after 10 s,
or once the pointer leaves the page, because one click there can start a grab.

## Options

Only the last two were built. The others fail on the event sequences in the second column.

| Option | Why it lost |
| --- | --- |
| Guard each trigger (`contextmenu`, `dragstart`, and so on) | The browser's own menu and a grab have no event |
| Each key needs its own repeats | W ends during every turn, and after it. Without repeats nothing drives |
| Any key's repeats keep all keys | W still ends a second after every turn |
| Trust the keys while none repeats | The original bug, after one tap on A |
| Learn the delay of the first repeat | It only covers a grab within that delay, and brakes wrongly after a change of the setting |
| Pointer lock, or keyboard lock in full screen | It takes Esc and the buttons from the driver, and does not stop another program's grab |
| A modifier as a dead man's switch | Its state comes only with an event, so the same silence hides its release |
| Any key event renews the 10 s of all keys | Built first. A tester lost W and went on steering: full throttle for all 19 s of the run, and again after each press of S |
| **Evidence, in three grades** | Chosen |

## The design

A `keyup` is only lost if input goes elsewhere, and a person causes that with the pointer or with a key. `keyboard.js` therefore grades what it knows:

| State | A held key lasts |
| --- | --- |
| Repeats have begun, and stop without a key event | 0.5 s beyond their interval |
| Since the key's latest event, the pointer has crossed the page's edge or was cancelled, or a function key was pressed. Or the pointer is off the page, and no key repeats | 1.2 s from that event, which covers the usual delays of a first repeat |
| Otherwise | 10 s from the key's own latest event, with a warning after 7 s. That is the bound's case |

Another key's events count as a key's own only while the repeats have passed from key to key without a release or a pause of 1.2 s. Two keys can therefore stay held indefinitely.
A repeat that is 100 ms late ends that, because a model that tested the first version hid a release in a grab of 0.2 s.
A grab that begins and ends before a key's first repeat is still missed while the second key repeats, because two keys that are pressed together have the same events.

When one key ends so, all held keys become *unknown*. The page brakes and names them, until each is pressed or released, or the driver asks for throttle anew. Repeats revive none, so the robot never starts by itself.
The throttle follows only its latest key, so the opposite key ends a lost one for good. The same rule for steering ended a turn at a touch of the other key, and was removed.
Space makes the throttle keys unknown. Otherwise a stuck key would start the robot at the brake's release.

The 10 s are a judgement, not a measurement: a driver who has steered must press the throttle again within them. Changing between W and the up arrow does that without a dip.

## Checks

In a Chromium window under Xvfb and openbox, a lost release ends the throttle with a grab (one and two keys), the menu after a tap on A, and a drag without repeats. 0.5.0 drives on in all four.
The throttle is steady with two keys, after a tap, with repeats of 1 s and 2 per second, and without repeats. Other browsers and systems were not tried.
