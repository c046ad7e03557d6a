package cases

import (
	"cmp"
	"context"
	"time"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/core/server"
)

// A Refusal is a question that cannot be answered as it was put.
type Refusal struct{ error }

// A Report is a day's counts, with all that its reader must know of them.
type Report struct {
	Site string `json:"site"`
	daily.Report
	// Made is when the charts were read. Ended says whether the day was over by then.
	Made     time.Time       `json:"made"`
	Ended    bool            `json:"ended"`
	Standing server.Standing `json:"standing"`
}

// Report counts one of the site's days, or today if none is named. If the charts have not all been read by a deadline,
// the error is a Progress.
func (x *Index) Report(ctx context.Context, date string, deadline <-chan time.Time) (Report, error) {
	if _, err := daily.ParseDay(date, time.UTC); date != "" && err != nil {
		return Report{}, Refusal{err}
	}
	r, err := x.current(ctx, deadline)
	if err != nil {
		return Report{}, err
	}
	items, err := daily.ParseItems(cmp.Or(r.reportItems, daily.DefaultItems))
	if err != nil {
		return Report{}, err
	}
	day, err := daily.ParseDay(cmp.Or(date, r.Now.Format(time.DateOnly)), r.Now.Location())
	if err != nil {
		return Report{}, err
	}
	return Report{
		Site: r.siteName, Report: daily.Count(items, day, r.patients),
		Made: r.Now.Truncate(time.Second), Ended: !r.Now.Before(day.End()), Standing: r.Standing(),
	}, nil
}

func (r *reading) patients(yield func(*daily.Patient) bool) {
	for _, f := range r.families {
		for i := range f.patients {
			if !yield(&f.patients[i]) {
				return
			}
		}
	}
}
