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
