package cases

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/service/english"
)

// The keys of rows sort as their lists do.
const (
	boardPrefix = "board/" // then a byte that is lower for the more urgent, and the patient's key
	unitPrefix  = "unit/"  // then the unit's key
	stockPrefix = "stock/" // the same, for only those in stock
)

// AlertsOfAKind is the most that a patient's row lists. Weeks of alerts that nobody has acknowledged would otherwise
// hide the new ones.
const AlertsOfAKind = 10

// A Row is one patient's or one unit's part of a list.
type Row struct {
	_      struct{} `cbor:",toarray"`
	JSON   []byte
	Chains []event.Entity // its own, and then those of any blood that a patient was given; they must not be changed
	// ChainsAt is the key under which those are stored, if they are many.
	ChainsAt string
	// InReview says that a record which bears on one of them is known to await review.
	InReview bool `cbor:"-"`
	Wards    []string
	// Edition is a random number that changes whenever the row's chart may have. The rows of a family share it.
	Edition uint64
	// FitUntil is a unit's. See blood.Unit.FitUntil.
	FitUntil int64
}

// InWard reports whether a ward's board has a patient's row. That of the empty ward has them all.
func (row *Row) InWard(ward string) bool {
	return ward == "" || slices.ContainsFunc(row.Wards, func(own string) bool { return own == everyWard || stays.SameWard(own, ward) })
}

// A List is the board, or some units of blood, at one moment.
type List struct {
	Standing  server.Standing
	Standings charts.Standings
	InReview  InReview
	// Unread is how many charts have changed and are yet to be folded. Any of them may belong on the list.
	Unread int
	// OldUnread is how many others are, which were not in use when they were last read. The standing has an exception for them.
	OldUnread int
	// Early says that the list was made in a rebuild, from what care needs of the current charts.
	Early bool
	// RowsStale says that some of those charts may be on the list as they were before.
	RowsStale bool
	// Each visits the rows in order. It gives the same ones every time.
	Each func(visit func(*Row) error) error
}

// Board calls use with the patients in a ward, or in any if it is empty, most urgent first. It waits for every current chart
// to be read, unless it is given a deadline. If use returns an error of Each's or of the standings', it may be called again.
func (x *Index) Board(ctx context.Context, ward string, deadline time.Time, use func(List) error) error {
	inWard := func(row *Row, _ *moment) bool { return row.InWard(ward) }
	return x.readCurrent(ctx, listPatience(deadline, record.PatientType), listOf(boardPrefix, inWard, use))
}

// Blood is Board for the units of blood, or for only those that can be given, in order of key.
func (x *Index) Blood(ctx context.Context, onlyInStock bool, deadline time.Time, use func(List) error) error {
	read := x.all.read
	if onlyInStock {
		read = x.readCurrent
	}
	return read(ctx, listPatience(deadline, record.UnitType), listOf(bloodPrefix(onlyInStock), wantedBlood(onlyInStock), use))
}

// BloodInReview is Blood for the units that would be in stock, but for a record that awaits review.
func (x *Index) BloodInReview(ctx context.Context, deadline time.Time, use func(List) error) error {
	wanted := func(row *Row, _ *moment) bool { return row.InReview }
	return x.readCurrent(ctx, listPatience(deadline, record.UnitType), listOf(stockPrefix, wanted, use))
}

// Donation is Blood for the units of one donation. It folds them afresh, so a recall never waits for other charts.
func (x *Index) Donation(ctx context.Context, number string, onlyInStock bool, use func(List) error) error {
	now, err := look(ctx, x.backend, false)
	if err != nil {
		return err
	}
	labels, err := labelsOf(now.View, number)
	if err != nil {
		return err
	}
	stored := items{}
	for _, label := range labels {
		unit := event.Entity{Type: record.UnitType, Key: label}
		from := now.sourcesFor(unit)
		from.read = holding(ctx, from.read, now.Kin)
		rows, _, err := foldChart(from, unit)
		if err != nil {
			return err
		}
		maps.Copy(stored, rows)
	}
	return use(List{Standing: now.Standing(), Standings: now.standings, InReview: now.inReview, Each: func(visit func(*Row) error) error {
		return scanRows(stored, bloodPrefix(onlyInStock), now.inReview, func(row *Row) error {
			if !wantedBlood(onlyInStock)(row, now) {
				return nil
			}
			return visit(row)
		})
	}})
}

// wantedBlood leaves out of the stock a unit whose record awaits review, since that may be of its discard or its transfusion.
func wantedBlood(onlyInStock bool) func(*Row, *moment) bool {
	return func(row *Row, at *moment) bool {
		return !onlyInStock || at.Now.UnixMilli() <= row.FitUntil && !row.InReview
	}
}

func bloodPrefix(onlyInStock bool) string {
	if onlyInStock {
		return stockPrefix
	}
	return unitPrefix
}

func listPatience(deadline time.Time, entityType string) patience {
	return patience{until: deadline, willDo: !deadline.IsZero(), entityType: entityType}
}

func listOf(prefix string, wanted func(*Row, *moment) bool, use func(List) error) func(*reading) error {
	return func(r *reading) error {
		list := List{Standing: r.standing(), Standings: r.standings, InReview: r.inReview, Unread: r.unread, OldUnread: r.oldUnread, Early: r.care != nil}
		list.RowsStale = list.Unread > 0 && prefix != boardPrefix // a patient's row is urgent once it is due
		list.Each = func(visit func(*Row) error) error {
			return scanRows(r.stored, prefix, r.inReview, func(row *Row) error {
				if !wanted(row, r.moment) {
					return nil
				}
				return visit(row)
			})
		}
		return use(list)
	}
}

func encodeRow[State any](state *State, row Row) ([]byte, error) {
	english.Fill(state)
	text, err := json.Marshal(state)
	row.JSON = text
	return pack.Encode(row), err
}

// addRows adds a family's rows of the board. It is given the units that their fold read.
func (to items) addRows(inCare []clinic.Summary, chains, bags []event.Entity, omitted func(event.Entity) int) (err error) {
	absent := map[string]int{}
	for _, chain := range chains {
		absent[chain.Key] += omitted(chain)
	}
	row := to.newRow(chains, bags)
	for _, sum := range inCare {
		for _, key := range sum.Keys {
			sum.Records, sum.Missing = sum.Records+absent[key], sum.Missing+absent[key]
		}
		row.Wards = sum.Wards()
		rank := string(rune('9' - sum.Urgency()))
		if to[boardPrefix+rank+sum.Key], err = encodeRow(&sum, row); err != nil {
			return err
		}
	}
	return nil
}

func foldBlood(site clinic.Site, read event.ChartReader, label event.Entity) (_ items, chains []event.Entity, _ error) {
	site, allowance := site.Within(read, clinic.Need{})
	units, err := site.Blood().Donation(label.Key)
	if err != nil {
		return nil, nil, err
	}
	rows := items{}
	for _, unit := range units {
		chains = unit.Chains
	}
	rows.addPeriod(chains, []clinic.Case{ownRecords(units)}, allowance.Omitted(record.UnitType) > 0)
	common := rows.newRow(chains, nil)
	for _, unit := range units {
		if unit.SameAs != "" || len(unit.Timeline) == 0 {
			continue
		}
		unit.Timeline = nil
		rows.addCoded(unit)
		for _, other := range unit.OtherLabels() { // reading it has the row folded again when that gets a record
			if _, err := site.Read(other); err != nil {
				return nil, nil, err
			}
		}
		common.FitUntil = unit.FitUntil()
		row, err := encodeRow(unit, common)
		if err != nil {
			return nil, nil, err
		}
		rows[unitPrefix+unit.Key] = row
		if unit.InStock() {
			rows[stockPrefix+unit.Key] = row
		}
		if unit.InStock() || slices.ContainsFunc(unit.Alerts, func(a record.Alert) bool { return !a.Acknowledged }) {
			rows.addInUse(label)
		}
	}
	return rows, chains, nil
}
