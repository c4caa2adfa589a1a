# The page showed stale state, and lost the keyboard without noticing

## Found by

A model that used the page in a Chromium with a window and real input.

## Symptom

1. After a right click, the context menu had the keys, and the page sent neutral commands and said "You are driving".
2. The Esc that closed the renewal's dialog also released the robot.
3. With the last hop cut, the modems stayed green for 15 s. Then the whole sign-in form appeared, although the page reconnects by itself.
4. Enter in the filter opened the only listed robot whose name contained the text, although the list ends at 1,000.

## Cause

A context menu causes no `blur`. A robot's state has no age, so the page took the latest one for the present one.

## Fix

A driver's page has no context menu, and ignores Esc in a dialog. After 500 ms of `silenceMs` it blames the console and shows no modem. A reconnect has its own title, and Enter opens exactly the typed name.

## Test

`test_commands_stop_without_focus_or_picture_and_resume_only_from_rest` and `test_page_shows_no_stale_state_without_console_and_reconnects_only_to_watch`.

## Cost

None.
