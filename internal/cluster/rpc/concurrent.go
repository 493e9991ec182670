package rpc

// VisitAll starts the asynchronous visit for each item, and calls done after the last has finished.
func VisitAll[T any](items []T, visit func(item T, finish func()), done func()) {
	VisitWithLimit(len(items), items, visit, done)
}

// VisitWithLimit is VisitAll with at most limit visits in progress.
func VisitWithLimit[T any](limit int, items []T, visit func(item T, finish func()), done func()) {
	workerCount := max(min(limit, len(items)), 1)
	var visitNext func()
	visitNext = func() {
		if len(items) > 0 {
			item := items[0]
			items = items[1:]
			visit(item, visitNext)
		} else if workerCount--; workerCount == 0 {
			done()
		}
	}
	for range workerCount {
		visitNext()
	}
}

// RunAll starts the asynchronous steps, and calls done after the last has finished.
func RunAll(steps []func(finish func()), done func()) {
	VisitAll(steps, func(step func(func()), finish func()) { step(finish) }, done)
}
