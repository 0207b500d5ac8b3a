package readcodec

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

// CheckSupport returns feature.ErrUnsupported if request has a field or requires a feature that this binary
// lacks. It names each nested message, because feature.CheckKnown allocates. The executor checks the enum values.
func CheckSupport(request *seguepb.ReadRequest) error {
	if missing := feature.Set(request.GetRequiredFeatures()) &^ feature.GetSupported(); missing != 0 {
		return fmt.Errorf("the features %s are %w", missing, feature.ErrUnsupported)
	}
	for _, view := range request.GetIteration().GetViews() {
		if err := checkFields(view); err != nil {
			return err
		}
	}
	for _, sub := range request.GetSubSearches() {
		if err := errors.Join(checkFields(sub), checkSearch(sub.GetSearch()), checkExpression(sub.GetFilter()),
			checkFields(sub.GetGrouping()), checkFields(sub.GetGrouping().GetValues())); err != nil {
			return err
		}
	}
	return errors.Join(
		checkFields(request.GetTermStatistics()), checkFields(request.GetViewPin()),
		checkFields(request), checkSearch(request.GetSearch()), checkExpression(request.GetFilter()),
		checkFields(request.GetIteration()), checkExpression(request.GetIteration().GetFilter()))
}

func checkSearch(search *seguepb.Search) error {
	for _, query := range search.GetSparseQueries() {
		if err := checkFields(query); err != nil {
			return err
		}
	}
	return errors.Join(checkFields(search), checkFields(search.GetBm25()))
}

func checkExpression(expression *seguepb.Expression) error {
	if expression == nil {
		return nil
	}
	for _, operand := range expression.GetOperands() {
		if err := checkExpression(operand); err != nil {
			return err
		}
	}
	for _, step := range expression.GetPath() {
		if err := checkFields(step); err != nil {
			return err
		}
	}
	return errors.Join(checkFields(expression), checkFields(expression.GetValues()))
}

// checkFields ignores nested messages. message may be a nil pointer.
func checkFields[Message any, Pointer interface {
	*Message
	proto.Message
}](message Pointer) error {
	if message == nil || len(message.ProtoReflect().GetUnknown()) == 0 {
		return nil
	}
	return feature.CheckKnown(message)
}
