package control

import (
	"bufio"
	"context"
	"encoding/json"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/export/jsontext"
	"lifeboat/internal/service/lacking"
)

const (
	// A read of up to this weight needs no room in bound.Bulk.
	lightRead = 16 << 20
	// chartsAtATime is how many are looked up before they are sent.
	chartsAtATime = 256
	// mostChartReaders leaves a large machine's other cores to the rebuild.
	mostChartReaders = 4
)

// A GapQuery says what to tell of the gaps.
type GapQuery struct {
	server.Listing
	Charts int  // the most to describe
	InCare bool // say of each whether its patient is in care, which takes a read of every one
}

// SendGaps answers a request with a server.Missing, and in "charts" how many lack anything. It sends them as it goes.
// After an error nothing has been sent: one that comes too late for that breaks the connection.
func SendGaps(ctx context.Context, w http.ResponseWriter, snapshot *server.Snapshot, asked GapQuery) error {
	claim := bound.Bulk.Claim()
	defer claim.Release()
	if weight := snapshot.ListingWeight(asked.Listing); weight > lightRead {
		if err := claim.Raise(ctx, weight); err != nil {
			return err
		}
	}
	list, err := snapshot.ListGaps(asked.Listing)
	if err != nil {
		return err
	}
	head, err := json.Marshal(struct {
		server.Missing
		Charts   int       `json:"charts"`
		Entities *struct{} `json:"entities,omitempty"` // they follow
	}{Missing: list.Head, Charts: list.Charts()})
	if err != nil {
		return err
	}
	answer := gapAnswer{list: list, out: bufio.NewWriterSize(w, 64<<10)}
	described := min(asked.Charts, list.Charts())
	if asked.InCare && described > 0 {
		answer.care = newCareFinder(snapshot)
	}
	inCare, err := answer.findInCare(0, min(chartsAtATime, described))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = answer.out.Write(append(head[:len(head)-len("}")], `,"entities":[`...)) // it fails only if the caller has gone
	for i := range described {
		if i > 0 && i%chartsAtATime == 0 {
			inCare, err = answer.findInCare(i, min(i+chartsAtATime, described))
		}
		if err != nil || answer.writeChart(i, inCare[i%chartsAtATime]) != nil {
			panic(http.ErrAbortHandler) // so that part of a list is not taken for all of it
		}
	}
	_, _ = answer.out.WriteString("]}\n")
	_ = answer.out.Flush()
	return nil
}

type gapAnswer struct {
	list *server.GapList
	care *careFinder // nil if nobody is to be called in care
	out  *bufio.Writer
}

func (a gapAnswer) findInCare(from, to int) ([]bool, error) {
	inCare := make([]bool, to-from)
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), mostChartReaders))
	for i := range inCare {
		if chart, _ := a.list.Chart(from + i); a.care != nil && record.TypeOf(chart.Entity) == record.PatientType {
			readers.Go(func() (err error) {
				inCare[i], err = a.care.inCare(chart.Key)
				return err
			})
		}
	}
	return inCare, readers.Wait()
}

// writeChart writes what encoding/json would make of a server.EntityGaps.
func (a gapAnswer) writeChart(i int, inCare bool) error {
	chart, holes := a.list.Chart(i)
	b := a.out.AvailableBuffer()
	if i > 0 {
		b = append(b, ',')
	}
	b = jsontext.AppendEntity(append(b, '{'), chart.Entity)
	b = strconv.AppendInt(append(b, `,"missing":`...), int64(chart.Missing), 10)
	b = strconv.AppendInt(append(b, `,"unnamed":`...), int64(chart.Unnamed), 10)
	b = strconv.AppendBool(append(b, `,"in_care":`...), inCare)
	b = strconv.AppendBool(append(b, `,"care_unknown":`...), a.care != nil && !inCare && lacking.WhereaboutsInDoubt(a.list, i))
	_, _ = a.out.Write(append(b, `,"entries":[`...))
	separator := ""
	for hole := range holes {
		if _, err := a.out.Write(appendHole(append(a.out.AvailableBuffer(), separator...), hole)); err != nil {
			return err
		}
		separator = ","
	}
	_, err := a.out.WriteString("]}")
	return err
}

func appendHole(b []byte, hole server.Hole) []byte {
	b = jsontext.AppendPosition(append(b, `{"position":`...), hole.Position)
	b = jsontext.AppendID(append(b, `,"id":`...), hole.ID)
	b = jsontext.AppendString(append(b, `,"author":`...), hole.Author)
	b = jsontext.AppendString(append(b, `,"kind":`...), hole.Kind)
	b = append(hole.Time.AppendFormat(append(b, `,"time":"`...), time.RFC3339Nano), '"')
	if hole.WrittenOff {
		b = append(b, `,"written_off":true`...)
	}
	return append(b, '}')
}

// A careFinder says whether patients are in care, going by the records that are here. It is safe on any goroutine.
type careFinder struct {
	site clinic.Site
	read event.ChartReader
	kin  cases.KinFinder
}

func newCareFinder(snapshot *server.Snapshot) *careFinder {
	return &careFinder{site: cases.SiteOf(snapshot, nil), read: snapshot.FullestCharts(), kin: snapshot.Kin}
}

func (f *careFinder) inCare(key string) (bool, error) {
	site, read := cases.WithKin(f.site, f.read, f.kin)
	site, _ = site.Within(read, clinic.Need{SkipLeft: true})
	inCare, _, err := site.AnyInCare(key)
	return inCare, err
}
