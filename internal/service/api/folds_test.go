package api

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

func TestAListThatIsGivenUpStopsFoldingAndGoesOnFromThere(t *testing.T) {
	const keys, before = 200, 20
	ctx, giveUp := context.WithCancel(t.Context())
	var folds atomic.Int64
	f := newFolds(record.PatientType, func(_ clinic.Site, _ event.ChartReader, key string) ([]*row, []event.Entity, error) {
		if folds.Add(1) == before {
			giveUp()
		}
		return []*row{{key: key}}, []event.Entity{{Key: key}}, nil
	})
	f.due, f.byKey = map[string]bool{}, map[string]*folded{}
	for n := range keys {
		f.makeDue(fmt.Sprint(n))
	}
	if err := f.foldDue(ctx, clinic.Site{}, nil); !errors.Is(err, context.Canceled) || folds.Load() > keys/2 {
		t.Fatalf("it made %d folds, and ended with %v", folds.Load(), err)
	}
	if err := f.foldDue(t.Context(), clinic.Site{}, nil); err != nil || folds.Load() != keys || len(f.byKey) != keys {
		t.Errorf("it made %d folds for %d rows, and ended with %v", folds.Load(), len(f.byKey), err)
	}
}
