package sheet

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// failed is what a spreadsheet leaves of any formula. It must be exact, since "#NOF?" asks about a broken hip.
	failed = regexp.MustCompile(`(?i)^(###+|err:\d+|#n/[adv]|#nv|#[¡¿]?(ref|name|value|div/0|num|null|spill|calc|error|nom|nombre|valeur|valor|nul|nulo|wert|bezug)[!?])$`)
	total  = regexp.MustCompile(`(?i)^((grand |sub[- ]?|sous[- ])?(totals?|totaux|totales)|المجموع|الإجمالي|الاجمالي|разом|всього|усього)($|[^\pL\pN_])`)
	// ofSurgery is where that word starts a diagnosis or an operation.
	ofSurgery = regexp.MustCompile(`(?i)total +(amputation|hip|knee|\pL+(ectomy|plasty))\b`)
)

// IsFailedFormula reports whether a cell is what is left of one, such as #N/A.
func IsFailedFormula(cell string) bool { return failed.MatchString(cell) }

// IsTotal reports whether a cell is the label of a row of totals.
func IsTotal(cell string) bool { return total.MatchString(cell) && !ofSurgery.MatchString(cell) }

// hasFailedFormula is IsFailedFormula for any part of a table's line. A line that is ruled with # is a comment.
func hasFailedFormula(line string) bool {
	parts := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(Separators+":", r) })
	return slices.ContainsFunc(parts, func(part string) bool {
		return strings.Trim(part, "# ") != "" && IsFailedFormula(strings.TrimSpace(part))
	})
}
