# A robot's window outlasted its application's slowdown

## Found by

A model that tested the clients and the UDP channels.

## Symptom

After a slowdown of 1.5 s, an application that read every 100 ms lost 20% of a robot's datagrams for good.

## Cause

The [window](A24-robot-displaces-others-at-application.md) shrinks with each wait of two fifths of the stall timeout, which is normal
for such an application, and each drop renewed it.

## Fix

A window that prompt reads have not opened ends after 2 s. Its duration doubles, up to 64 s, if the application is overloaded again at once.
Ending every window failed: beside a flooding robot, 82% of the others' datagrams were delivered.

## Test

`ConsumerShareTest.WindowEndsAfterSlowdownOfIntervalReader`.

## Cost

A robot that floods a very slow application builds a backlog once at the end of each window.
