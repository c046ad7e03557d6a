package export_test

import "testing"

func TestAFormsAnswersAreExportedWithTheirVersionAndTypes(t *testing.T) {
	inFHIR(t, story(), "QuestionnaireResponse", "[questionnaire,item.0.item.0.answer.0.valueInteger,item.1.answer.0.valueQuantity.code,item.2.answer.0.valueCoding.code]",
		`[["urn:lifeboat:1:form:cholera|2",4,"mL","B"],["urn:lifeboat:1:form:a%20b|1%202"]]`)
}
