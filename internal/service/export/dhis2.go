package export

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/words"
)

// A DataValueSet is a day's counts as DHIS2 imports them. It names no patient.
type DataValueSet struct {
	IDScheme   string      `json:"idScheme"`
	DataSet    string      `json:"dataSet,omitempty"`
	Period     string      `json:"period"`
	OrgUnit    string      `json:"orgUnit"`
	DataValues []DataValue `json:"dataValues"`
}

// A DataValue is one count. Zeros are sent too, so that a report which is sent again replaces the last.
type DataValue struct {
	DataElement         string `json:"dataElement"`
	CategoryOptionCombo string `json:"categoryOptionCombo,omitempty"`
	Value               string `json:"value"`
	Comment             string `json:"comment"` // how far the count can be trusted
}

// A DHIS2Mapping has one DHIS2 server's id for each of "org unit", "data set", "item CODE" and "age BAND", in small letters.
type DHIS2Mapping map[string]string

const (
	orgUnitKey = "org unit"
	dataSetKey = "data set"
)

func itemKey(code string) string { return strings.ToLower("item " + code) }
func ageKey(band string) string  { return strings.ToLower("age " + band) }

var dhis2ID = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9]{10}$`)

// ParseDHIS2Mapping reads a table with lines such as "item 5 | majorTrauma".
func ParseDHIS2Mapping(text string) (DHIS2Mapping, error) {
	mapping := DHIS2Mapping{}
	bands := 0
	for number, line := range words.TableLines(text) {
		cells := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune("|,;\t", r) }) // as a spreadsheet saves it too
		if len(cells) != 2 || !dhis2ID.MatchString(strings.TrimSpace(cells[1])) {
			return nil, fmt.Errorf("line %d: give what is mapped, then |, and then DHIS2's id of 11 letters and digits", number)
		}
		key := strings.ToLower(strings.Join(strings.Fields(cells[0]), " "))
		switch isBand := slices.ContainsFunc(daily.AgeBands, func(band string) bool { return ageKey(band) == key }); {
		case mapping[key] != "":
			return nil, fmt.Errorf("line %d: an earlier line maps %.40q", number, key)
		case isBand:
			bands++
		case key != orgUnitKey && key != dataSetKey && !strings.HasPrefix(key, "item "):
			return nil, fmt.Errorf(`line %d: %.40q must be "org unit", "data set", "item" and a code, or "age" and one of %q`, number, key, daily.AgeBands)
		}
		mapping[key] = strings.TrimSpace(cells[1])
	}
	switch {
	case mapping[orgUnitKey] == "":
		return nil, errors.New(`the mapping needs a line for the "org unit"`)
	case bands != 0 && bands != len(daily.AgeBands):
		return nil, fmt.Errorf("map all of the ages %q, or none of them for totals; several may share an id", daily.AgeBands)
	}
	return mapping, nil
}

// codesOf is the mapping of a site that has given none. DHIS2 must then have the same codes.
func codesOf(site string, report daily.Report) DHIS2Mapping {
	mapping := DHIS2Mapping{orgUnitKey: site}
	for _, row := range report.Rows {
		mapping[itemKey(row.Code)] = "MDS_" + row.Code
	}
	for _, band := range report.AgeBands {
		mapping[ageKey(band)] = "MDS_" + strings.ToUpper(strings.ReplaceAll(band, " ", "_"))
	}
	return mapping
}

// AsDataValueSet maps a report, by codes if the mapping is nil. Counts that share their ids are added together.
// It also gives the rows that have a count, and that the set leaves out.
func AsDataValueSet(site string, report daily.Report, standing string, mapping DHIS2Mapping) (set DataValueSet, left []daily.Row, err error) {
	set = DataValueSet{IDScheme: "UID", Period: strings.ReplaceAll(report.Day, "-", "")}
	if mapping == nil {
		set.IDScheme, mapping = "CODE", codesOf(site, report)
	}
	set.DataSet, set.OrgUnit = mapping[dataSetKey], mapping[orgUnitKey]
	for key := range mapping {
		if strings.HasPrefix(key, "item ") && !slices.ContainsFunc(report.Rows, func(row daily.Row) bool { return itemKey(row.Code) == key }) {
			return set, nil, fmt.Errorf("the mapping has %.40q, which the site's report lacks", key)
		}
	}
	sums := map[DataValue]int{}
	for _, row := range report.Rows {
		element := mapping[itemKey(row.Code)]
		if element == "" {
			left = append(left, row)
			continue
		}
		for band, n := range row.Counts {
			value := DataValue{DataElement: element, CategoryOptionCombo: mapping[ageKey(report.AgeBands[band])], Comment: standing}
			if _, met := sums[value]; !met {
				set.DataValues = append(set.DataValues, value)
			}
			sums[value] += n
		}
	}
	if len(set.DataValues) == 0 {
		return set, nil, errors.New("the mapping has no item")
	}
	for i, value := range set.DataValues {
		set.DataValues[i].Value = strconv.Itoa(sums[value])
	}
	return set, slices.DeleteFunc(append(left, report.Uncounted...), func(row daily.Row) bool { return row.Total == 0 }), nil
}
