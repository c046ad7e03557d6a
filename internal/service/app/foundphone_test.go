package app

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/server"
)

func TestAWrittenOffPhoneIsWaitedForOnceItIsBackAtWork(t *testing.T) {
	for _, wrote := range []string{"before its write-off", "before its return", "after its return"} {
		t.Run(wrote, func(t *testing.T) {
			inWard(t, func(_ *testing.T, w *darkWard) {
				at := func(moment string) {
					if w.work(20 * time.Second); moment == wrote {
						w.amal.write("P-1", "note", `"body":{"text":"comfortable"}`)
					}
					w.work(20 * time.Second)
				}
				amals := w.fitWiFi(&w.amal)
				amals.setReach(false)
				at("before its write-off")
				w.do(func(s *server.Server) { must(0, s.WriteOffPhone("amal", true)) })
				at("before its return")
				amals.setReach(true)
				at("after its return")
				amals.setReach(false)
				if w.work(time.Minute); wrote == "before its write-off" {
					w.wantEverywhere(drugs.DueYes)
					return
				}
				w.wantEverywhere(drugs.DueUnknown)
				w.loseServer()
				w.work(time.Minute)
				w.bea.wantDue(drugs.DueUnknown, "amal")
			})
		})
	}
}
