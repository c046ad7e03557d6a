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
				w.wantEverywhere(drugs.DueUnknown, "amal")
				w.loseServer()
				w.work(time.Minute)
				w.bea.wantDue(drugs.DueUnknown, "amal")
			})
		})
	}
}

func TestAWrittenOffPhoneIsWaitedForOnceItIsSeenAtWorkInAnOutage(t *testing.T) {
	for _, story := range []string{"it is only switched on", "it gives a dose", "it gives a dose, and the colleague restarts"} {
		t.Run(story, func(t *testing.T) {
			inWard(t, func(_ *testing.T, w *darkWard) {
				amals := w.fitWiFi(&w.amal)
				w.do(func(s *server.Server) { must(0, s.WriteOffPhone("amal", true)) })
				w.work(time.Minute)
				w.loseServer()
				if story != "it is only switched on" {
					w.amal.write("P-1", "drug_dose", `"body":{"drug":"ceftriaxone","dose":"2 g","route":"IV"}`)
				}
				w.work(time.Minute)
				w.bea.wantDue(drugs.DueYes)
				if amals.setReach(false); story == "it gives a dose, and the colleague restarts" {
					w.reopen(&w.bea)
				}
				if w.work(time.Minute); story == "it is only switched on" {
					w.bea.wantDue(drugs.DueYes)
				} else {
					w.bea.wantDue(drugs.DueUnknown, "amal")
				}
			})
		})
	}
}

func TestAWrittenOffPhoneIsWaitedForOnceAChartIsOpenedOnIt(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		amals := w.fitWiFi(&w.amal)
		amals.setReach(false)
		w.work(time.Minute)
		w.do(func(s *server.Server) { must(0, s.WriteOffPhone("amal", true)) })
		amals.setReach(true)
		w.work(time.Minute)
		w.amal.chartOf("P-1")
		w.work(20 * time.Second)
		amals.setReach(false)
		w.work(time.Minute)
		w.wantEverywhere(drugs.DueUnknown, "amal")
	})
}
