package export

import (
	"errors"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/contain"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/export/jsontext"
)

// longestField is far more than a person types. A longer one is a scan or the like, which no fold reads.
const longestField = 4 << 10

// A folder folds charts just as the server does for its readers, within a bound on memory.
type folder struct {
	site clinic.Site
	kin  cases.KinFinder
	read event.ChartReader
	need clinic.Need
}

func newFolder(src Source, need clinic.Need) folder {
	return folder{site: cases.SiteOf(src, nil), kin: src.Kin, read: src.HeldCharts(), need: need}
}

// A doubt says why what is told of a chart may be wrong. One such chart must not keep the others from being exported.
type doubt string

const (
	noDoubt  doubt = ""
	tooLarge doubt = "the chart is too large to sum up"
	unfolded doubt = "the chart could not be worked out"
)

// try runs one fold. If that panics, it has no result, and the doubt is unfolded.
func (f folder) try(read event.ChartReader, fold func(clinic.Site) error) (doubt, error) {
	var turn heavyTurn
	defer turn.end()
	site, read := cases.WithKin(f.site, turn.before(read), f.kin)
	site, allowance := site.Within(read, f.need)
	err := contain.Call(func() error { return fold(site) })
	switch {
	case errors.Is(err, contain.ErrPanic):
		return unfolded, nil
	case allowance.Cut():
		return tooLarge, err
	}
	return noDoubt, err
}

// family folds a key's patient, and those whose charts must be read with theirs. If they are too large, it tries again
// without attachments.
func (f folder) family(key string) (family []clinic.Case, why doubt, err error) {
	fold := func(site clinic.Site) (err error) {
		family, _, err = site.Cases(key)
		return err
	}
	if why, err = f.try(f.read, fold); why == tooLarge {
		why, err = f.try(f.readLightly, fold)
	}
	if why == unfolded {
		family = []clinic.Case{{Summary: clinic.Summary{Key: key}}}
	}
	return family, why, err
}

func (f folder) readLightly(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
	return f.read(entity, func(entries []event.Entry) []event.Entry {
		for i := range entries {
			if len(entries[i].Body) > longestField && record.KindOf(entries[i].Kind) != record.KindSplit { // whose list may be long
				entries[i].Body = lightened(entries[i].Body)
			}
		}
		return thin(entries)
	})
}

// lightened copies a body with only the start of each long field, as text.
func lightened(body []byte) (light []byte) {
	const kept = 200
	gjson.ParseBytes(body).ForEach(func(name, value gjson.Result) bool {
		light = append(append(append(light, ','), name.Raw...), ':')
		if text := value.String(); len(text) > longestField {
			light = jsontext.AppendString(light, strings.ToValidUTF8(text[:kept], "")+"…")
		} else {
			light = append(light, value.Raw...)
		}
		return true
	})
	if light == nil {
		return []byte("{}")
	}
	return enclose(light, 0, "{}")
}
