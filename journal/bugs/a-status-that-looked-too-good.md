# The status counted on dead servers and hung members

**Found by** developers (models), who admitted both.

**How it showed.** For 1.5 s after a change of controller, dead servers were `unknown`, no route refused, and the margin was too good. A control member whose disk had hung was `up`.

**Cause.** A server that had yet to be judged counted as alive. A member told only the other members that it hung, and the command printed no member's problem.

**Fix.** A new controller answers a status once it has judged every server. A member that hangs says so to whoever asks for the controller, and `status` prints why a member takes no part.

**Cost.** Beside a dead server, a status waits for up to 1.5 s after a change of controller. The metrics do not wait.

**Tests.** `TestANewControllerCountsOnNoDeadServer`, `TestALeaderWhoseDiskHangsGivesWay`.
