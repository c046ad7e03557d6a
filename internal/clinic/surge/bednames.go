package surge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/clinic/words"
)

var (
	// rangeMarks may stand between the first and the last of some beds.
	rangeMarks = []string{"-", "–", "—", "‑", "−", "~", "...", "..", "…", " to ", " à ", " a ", " al ", " до ", " إلى ", " الى "}
	// sidesOfBeds may follow one bed's number.
	sidesOfBeds = strings.Fields("bis ter left right upper lower top bottom middle window door gauche droite haut bas izquierda derecha")
	// severalBeds is the word "beds", as words.Fold gives it.
	severalBeds = strings.Fields(words.Fold("beds cots lits camas ліжок ліжка أسرة"))
)

// bedsIn reads a rising range, such as "1-20", "01 to 20", "B1-4" or "B-1 - B-4". Anything else is one bed's name.
func bedsIn(item string) []string {
	const longestRange = 200
	if item == "" {
		return nil
	}
	for i := range min(len(item), longestRange) {
		for _, mark := range rangeMarks {
			end, found := strings.CutPrefix(item[i:], mark)
			if !found {
				continue
			}
			// 3-3 is a room and its bed, as 3-1 is.
			if beds := bedsBetween(strings.TrimSpace(item[:i]), strings.TrimSpace(end)); len(beds) > 1 || len(beds) == 1 && mark[0] == ' ' {
				return beds
			}
		}
	}
	return []string{item}
}

func bedsBetween(start, end string) (beds []string) {
	prefix := strings.TrimRight(start, words.Digits)
	first, firstErr := strconv.Atoi(start[len(prefix):])
	last, lastErr := strconv.Atoi(strings.TrimPrefix(strings.ToLower(end), strings.ToLower(prefix)))
	if firstErr != nil || lastErr != nil || last < first {
		return nil
	}
	for i := range min(last-first, mostBeds) + 1 {
		beds = append(beds, fmt.Sprintf("%s%0*d", prefix, len(start)-len(prefix), first+i))
	}
	return beds
}

// doubt says why a ward may not have been read as its list of beds was meant, or is empty.
func (w Ward) doubt(list string) string {
	const advice = "; give only names and ranges, with commas between, as in “A: 1-20, corridor 1-4, side room”"
	if strings.ContainsAny(w.Name, "\"\t") {
		return fmt.Sprintf("“%.40s” is not a ward's name", w.Name)
	}
	if i := slices.IndexFunc(w.Beds, mayBeSeveral); i >= 0 {
		return fmt.Sprintf("“%.40s” is not plainly one bed%s", w.Beds[i], advice)
	}
	number, _, _ := strings.Cut(w.Beds[0], "(")
	number = strings.TrimSpace(number)
	if only := w.Beds[0]; only == strings.TrimSpace(words.PlainDigits(list)) && number != "1" && words.Only(number, words.Digits+"-") {
		return fmt.Sprintf("“%.40s” would be the ward's only bed; write “1-20” for twenty beds, or “20 to 20” for bed 20 alone", only)
	}
	return ""
}

// mayBeSeveral reports whether a bed's name looks like a count, a list, a range or a remark.
func mayBeSeveral(bed string) bool {
	if name, remark, found := strings.Cut(bed, "("); found && strings.HasSuffix(remark, ")") && !strings.ContainsAny(remark[:1], words.Digits) {
		// One bed may have a remark, as "Bed 1 (O2)" does. A range that has one has not been read.
		return len(bedsIn(strings.TrimSpace(name))) != 1 || mayBeSeveral(strings.TrimSpace(name)) || mayBeSeveral(strings.TrimSuffix(remark, ")"))
	}
	if strings.ContainsAny(bed, ":\"\t()[]&+=|") || slices.ContainsFunc(strings.Fields(words.Fold(bed)), func(word string) bool { return slices.Contains(severalBeds, word) }) {
		return true
	}
	gaps := strings.FieldsFunc(" "+bed+" ", unicode.IsDigit) // before, between and after its numbers
	if len(gaps) == 1 {
		from, to, _ := strings.Cut(strings.ReplaceAll(words.Fold(bed), " ", ""), "-")
		return utf8.RuneCountInString(from) == 1 && utf8.RuneCountInString(to) == 1
	}
	after := strings.TrimSpace(gaps[len(gaps)-1])
	if utf8.RuneCountInString(strings.TrimLeft(after, "-/.")) != min(1, len(after)) && !slices.Contains(sidesOfBeds, words.Fold(after)) {
		return true
	}
	if len(gaps) == 2 {
		return false
	}
	// Two numbers may be a room's and its bed's, as in "3-1", "3.2" or "tent 3 bed 2".
	before, between := strings.TrimSpace(gaps[0]), gaps[1]
	named := before != "" && strings.ContainsFunc(between, unicode.IsLetter) && !strings.HasSuffix(strings.TrimSpace(between), before)
	return len(gaps) > 3 || !named && (len(between) > 1 || between == " ")
}
