package phonehost

import (
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
)

func TestABusyAppHoldsUpNothingThatThePhoneSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t, "home")
		busy := make(chan struct{})
		f.Host = Start(engine, Config{Store: f.disk, Dial: f.dial, Asleep: true, Report: func(out phone.Output) {
			<-busy
			f.local.Add(int32(len(out.Notices)))
		}})
		f.write(t)
		time.Sleep(time.Second)
		f.write(t)
		f.SetAwake(true)
		time.Sleep(time.Second)
		if link := f.linked(); link == nil || link.writes.Load() == 0 {
			t.Error("the phone has not greeted its server")
		}
		close(busy)
		if f.Close(); f.local.Load() != 2 {
			t.Errorf("%d of 2 writes were reported", f.local.Load())
		}
	})
}
