package control

import (
	"testing"
	"testing/synctest"

	"lifeboat/internal/service/api/bound"
)

func TestExportsLeaveRoomForAQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 8 {
			if release, err := RoomForExport(t.Context()); err == nil {
				defer release()
			}
		}
		question := bound.Bulk.Claim()
		defer question.Release()
		check(t, question.Raise(t.Context(), 96<<20))
	})
}
