package app

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func pngOf(size int) []byte {
	const signature = "\x89PNG\r\n\x1a\n"
	return append([]byte(signature), make([]byte, size-len(signature))...)
}

func (a offline) attach(key string, file []byte) error {
	_, err := a.Call("writePicture", slices.Concat([]byte(asJSON(NewPicture{Key: key, Patient: "P"})), []byte{beforeFile}, file))
	return err
}

func TestAFileThatCannotBeAPictureIsRefusedInWords(t *testing.T) {
	a := newOffline(t)
	for want, file := range map[string][]byte{"tooLarge": pngOf(record.LargestImage + 1), "wrongFormat": []byte("%PDF-1.7\n")} {
		if err := a.attach("k", file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if len(a.outbox()) > 0 {
		t.Error("one was written")
	}
}

func TestALargePictureIsKeptOnceAndTakesNoRoomFromCharts(t *testing.T) {
	a, xray := newOffline(t), pngOf(3<<20)
	must(0, a.attach("own", xray))
	must(0, a.attach("own", xray))
	w := must(record.ImageFrom(xray)).Write("fetched", "P")
	a.show("fetched")
	a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: w.Entities[0], Recent: 1}, Entries: []event.Entry{{Event: event.Event{Entities: w.Entities, Kind: w.Kind, Body: w.Body}}}}}})
	for _, key := range []string{"own", "fetched"} {
		if shown := a.show(key); !bytes.Equal(shown.file, xray) || shown.Type != "image/png" {
			t.Errorf("%s is shown as %+v", key, shown.Image)
		}
	}
	a.mu.Lock()
	cached := a.files().Bytes()
	a.mu.Unlock()
	if cached > 100_000 || len(a.outbox()) != 1 {
		t.Errorf("the chart cache has %d bytes, and the outbox %d writes", cached, len(a.outbox()))
	}
	a.Close()
	if reopened := openOffline(t, a.records, a.cache); !bytes.Equal(reopened.show("own").file, xray) {
		t.Error("its author cannot see it after a restart")
	}
}

func TestOnlySoManyLargePicturesStayInMemory(t *testing.T) {
	var held heldPictures
	for n := range 5 {
		w := must(record.ImageFrom(pngOf(mostInMemory/3))).Write(fmt.Sprint(n), "P")
		held.keepIfLarge(&event.Event{Entities: w.Entities, Kind: w.Kind, Body: w.Body})
	}
	if len(held.large) != 3 || held.large[0].key != "2" {
		t.Errorf("it has %d, from %q", len(held.large), held.large[0].key)
	}
}
