package server

import (
	"runtime"
	"testing"
	"weak"

	"lifeboat/internal/wire"
)

func TestALaneLetsGoOfWhatItHasSent(t *testing.T) {
	var l lane
	message := &wire.Synced{}
	sent := weak.Make(message)
	l.parcels = append(l.parcels, ready(message))
	l.next()
	runtime.GC()
	if sent.Value() != nil {
		t.Error("the lane keeps its last parcel alive")
	}
	runtime.KeepAlive(&l)
}

func TestASessionLetsGoOfWhatHasBeenStamped(t *testing.T) {
	s, c := &Server{}, &session{holder: &holder{}}
	c.batches = append(c.batches, &batch{unpacked: true})
	taken := weak.Make(c.batches[0])
	s.takeBatches(c)
	runtime.GC()
	if taken.Value() != nil {
		t.Error("the session keeps its last batch alive")
	}
	runtime.KeepAlive(c)
}
