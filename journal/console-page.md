# The console's page

## A frozen picture must look frozen

A canvas keeps its last frame. A mark that a timer adds is missing exactly when the page's script stalls, and that also freezes the picture.
So the mark is opaque by default, and each frame hides it with an animation that lasts until the frame is 250 ms old. The compositor runs that animation.
In a screencast of a 2 s busy loop, the mark appeared 0.22 s after its start, and in none of 114 frames without one. The animation needs `fill: "backwards"`, because it can start after the document's time.

## When commands stop

| Case | Decision |
| --- | --- |
| The tab is hidden, or loses the focus | One braking command, then none. Neutral commands would keep the robot's own timeout from firing |
| The large picture is over 1 s old | The same. A dead uplink with a working downlink would otherwise let a held key drive blind. The mark's 250 ms would stop the robot at each failover |
| The pause ends | It brakes until the controls are at rest, because a gamepad keeps its state |
| The connection returns | It only watches. A page has a new key then, so the robot cannot tell a preempted driver from a new one |

A model that used the page with real input found three gaps that the headless tests could not: see [the bug](bugs/page-kept-stale-state.md).

## Sign-in

A grant in the URL's fragment, after a redirect, cannot be renewed without a reload, which ends the lease. The page therefore fetches grants from `grant_url`.
That and the channels are settings of the console and not parameters of the URL, since a link could otherwise send a driver's commands to any channel.

## The demo

`mpdgram path --unavailable` would have cut a modem, but it tells the robot, and so shows no detection. Each modem is an emulator process of its own, which the demo pauses.
Three robots, two gateways, the console and a headless Chromium took 1.1 of two cores, half of it to draw and encode six cameras.
