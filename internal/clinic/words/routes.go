package words

// Routes gives the code of a drug's route, by each word for it in small letters and by its SNOMED CT code.
var Routes = map[string]string{
	"iv": "IV", "intravenous": "IV", "47625008": "IV", "im": "IM", "intramuscular": "IM", "78421000": "IM",
	"oral": "oral", "po": "oral", "mouth": "oral", "26643006": "oral", "ng": "NG", "nasogastric": "NG", "127492001": "NG",
	"sc": "SC", "sq": "SC", "subcut": "SC", "subcutaneous": "SC", "34206005": "SC", "io": "IO", "intraosseous": "IO",
	"pr": "PR", "rectal": "PR", "37161004": "PR", "sl": "SL", "sublingual": "SL", "37839007": "SL",
	"inhaled": "inhaled", "inhalation": "inhaled", "447694001": "inhaled", "nasal": "nasal", "intranasal": "nasal", "46713006": "nasal",
	"topical": "topical", "6064005": "topical", "eye": "eye", "54485002": "eye", "ear": "ear", "10547007": "ear",
}
