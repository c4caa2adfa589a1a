# Which keys are held

## The problem

The page took a key for held from its `keydown` to its `keyup`. A browser's menu, a drag and another program's keyboard grab all take the `keyup` without a `blur`,
so the robot kept full throttle ([the bug](bugs/r5-H1-released-key-keeps-driving.md)). No script can poll a key.

## The bound

Hold W, and tap A. From then on no key repeats. If another program now grabs the keyboard and W is released, the page gets no event at all: exactly what it gets while W stays held.
No rule can both drive on in the one case and stop in the other. What remains is to make that case rare, and to limit it.

## Options

Only the last one was built. The others fail on the event sequences in the second column.

| Option | Why it lost |
| --- | --- |
| Guard each trigger (`contextmenu`, `dragstart`, and so on) | The browser's own menu and a grab have no event |
| Each key needs its own repeats | W ends during every turn, and after it. Without repeats nothing drives |
| Any key's repeats keep all keys | W still ends a second after every turn |
| Trust the keys while none repeats | The original bug, after one tap on A |
| Learn the delay of the first repeat | It only covers a grab within that delay, and brakes wrongly after a change of the setting |
| Pointer lock, or keyboard lock in full screen | It takes Esc and the buttons from the driver, and does not stop another program's grab |
| A modifier as a dead man's switch | Its state comes only with an event, so the same silence hides its release |
| **Evidence, in three grades** | Chosen |

## The design

A `keyup` is only lost if input goes elsewhere, and a person causes that with the pointer or with a key. `keyboard.js` therefore grades what it knows:

| State | A held key lasts |
| --- | --- |
| A key repeats | While the repeats continue, with 0.5 s of tolerance. They show that the page has the keyboard, and so would get any `keyup` |
| Since the key's latest event, the pointer was off the page or cancelled, or a key other than a character was pressed | 1.2 s from that event, which covers the usual delays of a first repeat |
| Neither | 10 s from the latest key event, with a warning after 7 s. That is the bound's case |

A key that has ended so is *unknown*. The page brakes and names it, until it is pressed or released, or the driver asks for throttle anew. Its repeats do not revive it, so the robot never starts by itself.
Space makes the throttle keys unknown. Otherwise each press of the brake would extend a stuck key's 10 s, and the robot would set off at its release.

The 10 s are a judgement, not a measurement: a driver who steers at all never meets them.

## Checks

In a Chromium window under Xvfb and openbox, a lost release ends the throttle with a grab (one and two keys), the menu after a tap on A, and a drag without repeats. 0.5.0 drives on in all four.
The throttle is steady with two keys, after a tap, with repeats of 1 s and 2 per second, and without repeats. Other browsers and systems were not tried.
