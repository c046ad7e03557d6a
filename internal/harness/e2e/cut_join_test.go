package e2e

import (
	"testing"
)

func TestAJoinThatWasCutIsFinishedByRunningItAgain(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen")
	write("safe", 1, phones...)
	link := server.invite("dara")
	server.stop()
	join := start(t, "phone", "join", "--data", site.path("dara"), link)
	eventually(t, "the phone has its key", func() bool {
		_, _, err := try("verify", "--data", site.path("dara"))
		return err == nil
	})
	join.kill()

	server = site.serve("first", server.address())
	server.await("whole", 3)
	run(t, "phone", "join", "--data", site.path("dara"), link)
	write("safe", 1, site.runPhone("dara"))
}
