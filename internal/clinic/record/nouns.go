package record

// A KindName is what staff call a kind of record. Lower ranks matter more.
type KindName struct {
	rank      int
	One, many string
}

var nouns = map[string]KindName{
	KindAllergy:     {0, "allergy", "allergies"},
	KindDose:        {1, "dose", "doses"},
	KindOrder:       {2, "drug order", "drug orders"},
	KindTransfusion: {3, "transfusion", "transfusions"},
	KindTriage:      {4, "triage", "triages"},
	KindSurgery:     {5, "surgery note", "surgery notes"},
	KindCorrection:  {6, "correction", "corrections"},
	KindMove:        {7, "move", "moves"},
	KindVitals:      {8, "set of vitals", "sets of vitals"},
	KindNote:        {9, "note", "notes"},
}

// Noun gives what staff call a kind of record.
func Noun(kind string) KindName {
	if n, ok := nouns[kind]; ok {
		return n
	}
	return KindName{len(nouns), "record", "records"}
}
