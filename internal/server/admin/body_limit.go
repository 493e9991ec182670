package admin

import (
	"net/http"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

// maxBodyValues bounds the array elements and object fields of a body. Decoded, one can take 50 times its size.
const maxBodyValues = 10 * directory.MaxGroupSize

// checkValueCounts refuses a JSON body with too many values for target, without decoding it.
func checkValueCounts(body []byte, target any) error {
	depth, topLevelCount, totalCount, isInString := 0, 1, 1, false
	for index := 0; index < len(body); index++ {
		switch character := body[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[' || character == '{':
			depth++
		case character == ']' || character == '}':
			depth--
		case character == ',':
			if totalCount++; depth == 1 {
				topLevelCount++
			}
		}
	}
	switch target.(type) {
	case *[]directory.GroupChange, *[]directory.HandsetChange:
		if err := checkBatchSize(topLevelCount); err != nil {
			return err
		}
	}
	if totalCount > maxBodyValues {
		return httpapi.NewError(http.StatusBadRequest, "request body has %d values, the limit is %d",
			totalCount, maxBodyValues)
	}
	return nil
}
