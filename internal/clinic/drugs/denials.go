package drugs

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// A reply is what some words say in answer to "Any allergies?".
type reply int

const (
	namesAllergen reply = iota // or may do
	saysNone
	saysNotKnown // nobody has asked, or the patient could not say
)

// The words of the replies that name no allergen, in each of the app's languages. A reply with any other word may name one.
var (
	wordsOfDenial = foldedWords("no none nil nothing never denies denied deny negative neg without nka nkda nkma " +
		"non aucun aucune néant rien pas sans nie ninguno ninguna ningún nada sin niega " +
		"ні немає нема без відсутні відсутня заперечує لا ليس ليست بدون ينفي تنفي")
	wordsOfIgnorance = foldedWords("unknown unk nk na unsure unclear uncertain unable cannot cant dont doesnt asked checked assessed sure know " +
		"unconscious unresponsive tbc tbd pending " +
		"inconnu inconnue inconnus inconnues sait nsp demandé renseigné inconscient " +
		"desconocido desconocida desconocidos desconocidas desconoce sabe preguntado datos inconsciente " +
		"невідомо невідома невідомі знає питали даних مجهول مجهولة يعرف تعرف أعرف يعلم يسأل")
	// wordsForRecords say that nothing is known only if they are denied. A "history of allergy" is an allergy.
	wordsForRecords = foldedWords("recorded information info data history")
	// wordsForNot deny an allergy before a word for allergic, and otherwise only that anything is known.
	wordsForNot      = foldedWords("not ne не غير لم")
	wordsForAllergic = foldedWords("allergic allergique alérgico alérgica виявлено")
	wordsForKnown    = foldedWords("known connu connue connus connues conocido conocida conocidos conocidas відомо відомих معروف معروفة")
	wordsForDrugs    = foldedWords("drug drugs medication medications medicine medicines médicament médicaments médicamenteuse médicamenteuses " +
		"medicamento medicamentos medicamentosa medicamentosas ліки دواء دوائية أدوية الأدوية للأدوية")
	wordsForOneAllergy = foldedWords("allergy allergie alergia алергія حساسية")
	wordsForAllergy    = slices.Concat(wordsForOneAllergy, foldedWords("allergies dallergie dallergies alergias алергій алергії الحساسية"))
	// wordsOfHaving say that there is an allergy, even if nobody knows to what.
	wordsOfHaving   = foldedWords("has have to a à tiene на لديه لديها يوجد توجد")
	wordsOfAnyReply = slices.Concat(wordsForRecords, wordsForNot, wordsForAllergic, wordsForKnown, wordsForDrugs, wordsForAllergy, wordsOfHaving, foldedWords(
		"any is are of as the patient pt reported reports stated noted that yet so far does do could say ask tell "+
			"obtain status applicable available de d se refiere شيء"))
)

func foldedWords(list string) []string { return strings.Fields(words.Fold(list)) }

var abbreviationMarks = strings.NewReplacer(".", "", "n/a", "na", "n/k", "nk")

// beginsWithDrugAllergy reports whether some words first state one allergy to a drug. A "no" that follows may deny only that the drug is known.
func beginsWithDrugAllergy(all []string) bool {
	begins := func(first, second []string) bool {
		return slices.Contains(first, all[0]) && slices.Contains(second, all[1])
	}
	return len(all) > 1 && (begins(wordsForOneAllergy, wordsForDrugs) || begins(wordsForDrugs, wordsForOneAllergy))
}

// replyIn reads an allergy's text. "None known" is a denial, "not known" says nothing, and "unknown drug" is an allergy.
func replyIn(written string) reply {
	const longest = 200
	if len(written) > longest {
		return namesAllergen
	}
	all := strings.FieldsFunc(abbreviationMarks.Replace(words.Fold(written)), isSeparator)
	has := func(kind []string) bool {
		return slices.ContainsFunc(all, func(word string) bool { return slices.Contains(kind, word) })
	}
	isOther := func(word string) bool {
		return !slices.Contains(wordsOfDenial, word) && !slices.Contains(wordsOfIgnorance, word) && !slices.Contains(wordsOfAnyReply, word)
	}
	// In French and Spanish, "not known" begins with the word for no.
	last := all[max(len(all)-2, 0):]
	endsNotKnown := len(last) == 2 && slices.Contains([]string{"non", "no", "pas"}, last[0]) && last[1] != "known" && slices.Contains(wordsForKnown, last[1])
	unknown := has(wordsOfIgnorance) || endsNotKnown && len(all) == 2 || has(wordsForNot) && has(wordsForKnown) || has(wordsForRecords) && (has(wordsOfDenial) || has(wordsForNot))
	switch {
	case len(all) == 0 && strings.ContainsAny(written, "+✓✔☑"), // a list's mark for yes
		beginsWithDrugAllergy(all) && (unknown || endsNotKnown):
		return namesAllergen
	case len(all) == 0:
		return saysNotKnown // such as "?"
	case slices.ContainsFunc(all, isOther):
		return namesAllergen
	case unknown && (has(wordsForDrugs) && !has(wordsOfDenial) || has(wordsForAllergic)),
		unknown && has(wordsForAllergy) && (has(wordsOfHaving) || all[0] == "unknown"):
		return namesAllergen // it may be only the allergen that is not known
	case unknown:
		return saysNotKnown
	case has(wordsOfDenial) || has(wordsForNot) && has(wordsForAllergic):
		return saysNone
	case has(wordsForNot):
		return saysNotKnown
	}
	return namesAllergen
}
