package clinic

import (
	"cmp"
	"strings"
)

// routes has the app's word for each of its routes, by other words and SNOMED's codes.
var routes = map[string]string{
	"iv": "IV", "intravenous": "IV", "intravenously": "IV", "iv push": "IV", "iv bolus": "IV", "47625008": "IV",
	"im": "IM", "intramuscular": "IM", "intramuscularly": "IM", "78421000": "IM",
	"oral": "oral", "orally": "oral", "po": "oral", "by mouth": "oral", "per os": "oral", "26643006": "oral",
}

// otherRoutes has one word for each of some routes that the app does not offer. They are shown as they were written.
var otherRoutes = map[string]string{
	"sc": "sc", "sq": "sc", "subcut": "sc", "subcutaneous": "sc", "subcutaneously": "sc",
	"pr": "pr", "rectal": "pr", "sl": "sl", "sublingual": "sl", "io": "io", "intraosseous": "io",
}

// sameRoute is true unless both are given, and differ. A dose counts against an order only by the same route.
func sameRoute(a, b string) bool {
	return a == "" || b == "" || strings.EqualFold(a, b) || routeKey(a) == routeKey(b)
}

// routeKey is the same for two ways to write one route, such as "i.v.", "intravenous" and "IV push". An infusion is another.
func routeKey(written string) string {
	plain := strings.ToLower(strings.ReplaceAll(written, ".", ""))
	return cmp.Or(routes[plain], otherRoutes[plain], plain)
}
