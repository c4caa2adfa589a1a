# The robot kept full throttle after its key was released

## Found by

A model that used the page in a browser window.

## Symptom

After a browser menu or a drag had taken the `keyup`, every command had full throttle. A double click on Release took the robot again. Ctrl dropped a held brake,
and a key that was held through a switch of robots, or a stick off its centre, blocked driving without a hint.

A second tester broke the first fix: any key prolonged a lost one, the release of an unknown steering key restored full throttle, and Shift or a resting pointer braked needlessly.

## Cause

A key counted as held until an event said otherwise, and a doubtful one counted as released. Release and Take over replaced each other in one position.

## Fix

A held key needs [continuing evidence](../console-held-keys.md). Without it the page brakes and names the key. The banner also names a gamepad's control that is not at rest. Each of the two buttons has its own column.

## Test

`tests/e2e/test_console_keyboard.py` in a real window, `tests/web/page_input.test.mjs` in virtual time, and `test_second_click_of_a_double_click_does_not_undo_the_first`.

## Cost

Throttle needs a new press after Space. Once another key has ended its repeats, it needs the pointer on the page, and a new press within 10 s.
