package judge

// Broken counts the broken promises. The drill and the fleet find them from different evidence, and report them alike.
type Broken struct {
	Lost        int `json:"lost"`
	Duplicated  int `json:"duplicated"`
	Reordered   int `json:"reordered"`
	Altered     int `json:"altered"`
	FalseClaims int `json:"false_claims"`
}

// OK reports whether every promise held.
func (b Broken) OK() bool { return b == Broken{} }
