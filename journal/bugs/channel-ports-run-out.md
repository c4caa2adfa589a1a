# A gateway ran out of channel ports for good

**Symptom.** With 30,000 enrolled robots and 3 channels, no new robot delivered anything after about 3,000 had connected, also after a restart.

**Cause.** Every robot and channel reserved one of 32,768 ports, and only a removal from the robots file freed it.

**Fix.** A robot with its own IP address reserves nothing, unless its whole hashed source equals that of an earlier enrolled robot. It still
prefers a saved port, so an upgrade changes no source. Robots that share an address take over the least recently used port if none is free.
That is safe, because their replies must name the robot. The order of use is not saved, since that would rewrite the file at each connection.
