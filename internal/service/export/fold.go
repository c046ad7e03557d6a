package export

import (
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/record"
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

// begin gives the site for one fold.
func (f folder) begin(read event.ChartReader, need clinic.Need) (clinic.Site, *abridge.Allowance) {
	site, read := cases.WithKin(f.site, read, f.kin)
	return site.Within(read, need)
}

// family folds a key's patient, and those whose charts must be read with theirs. It reports whether records that they
// rest on were left out, which it first tries to avoid by leaving out attachments.
func (f folder) family(key string) (family []clinic.Case, cut bool, err error) {
	fold := func(read event.ChartReader, need clinic.Need) {
		site, allowance := f.begin(read, need)
		family, _, err = site.Cases(key)
		cut = allowance.Cut()
	}
	fold(f.read, f.need)
	if cut {
		fold(f.readLightly, f.need)
	}
	return family, cut, err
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
