# A forgotten login left its node

Found by an independent model tester at 90993cce.

A firewall reset only the launcher's end of an ssh connection. The node ran on after `treefold run` had ended, and held the port that its restart needed.

**Cause.** A node's only lifeline was its standard input, which sshd keeps open until TCP's keep-alive fails.

**Fix.** Each login has a random name, at which its node listens on a local socket. A node of the same login and account ends its predecessor there before it starts. At its own end, the launcher logs in once more wherever it has had no word of a node's end. If the launcher's machine loses power, nodes still stay until sshd notices.

**Rejected.** A heartbeat on the lifeline: a paused launcher or a partition would then end sound nodes.

**Cost.** With a host that is silent, the launcher takes up to 10 s longer to end.

**Test.** `test_a_node_whose_host_does_not_notice_its_broken_login_is_ended`.
