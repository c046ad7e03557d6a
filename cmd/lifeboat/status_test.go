package main

import (
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

func TestTheStatusSaysWhatCouldBeLostOnlyOfRecordsThatExist(t *testing.T) {
	for name, c := range map[string]struct {
		exposure server.Exposure
		want     string
	}{
		"no record": {server.Exposure{Phones: 3}, ""},
		"no shares": {server.Exposure{Phones: 3, NewestCanLose: new(2)}, "could lose any 2 of 3 phones, for the records"},
		"every sort": {
			server.Exposure{Phones: 40, CanLose: new(30), NewestCanLose: new(2), PicturesCanLose: new(0)},
			"could lose any 30 of 40 phones, for the older records could lose any 2 of 40 phones, for the newest records " +
				"could lose no phone, for pictures",
		},
	} {
		var out strings.Builder
		rows := newTable(&out)
		printCanLose(rows, &c.exposure)
		if err := rows.Flush(); err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(strings.Fields(out.String()), " "); got != c.want {
			t.Errorf("with %s, it says %q", name, got)
		}
	}
}
