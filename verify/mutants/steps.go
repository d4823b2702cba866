package main

// stepsBugs break the rules of steps, results and keys.
var stepsBugs = []bug{
	{"no-lease", "A service keeps unprepared work until its client releases it.", []edit{
		{steps, "if e.expires <= now || t.closed {", "if t.closed {"},
	}},
	{"receipts-uncounted", "A service prepares work that has a call with no receipt.", []edit{
		{steps, "e.opening == opening && e.count == calls", "e.opening == opening"},
	}},
	{"opening-ignored", "A service prepares work that a late call has opened again.", []edit{
		{steps, "e.opening == opening && e.count == calls", "e.count == calls"},
	}},
	{"work-split", "A try goes on when a service has lost its earlier calls.", []edit{
		{steps, "ok && first.Opening != x.Opening", "ok && first.Opening == 0"},
		{steps, "case t.closed || after != 0 || t.ended.has(key):", "case t.closed || t.ended.has(key):"},
		{steps, "case e.failed || after != 0 && after != e.opening:", "case e.failed:"},
	}},
	{"failed-call-kept", "A call that is declined leaves its changes in the work.", []edit{
		{steps, "e.failed, e.opening = r.Fatal, 0\n\treturn true", "e.running--\ne.count--\nreturn false"},
	}},
	{"repeated-call-runs-again", "A service does not recognise a call that it has had.", []edit{
		{steps, "if nonce != 0 && earlier.nonce == nonce {", "if false {"},
	}},
	{"result-of-another-service", "A coordinator puts a result in the wrong place.", []edit{
		{protocol, "results.Values[i] = m.Result", "results.Values[0] = m.Result"},
	}},
	{"result-voted-for-anybody", "A vote does not say whose its result is.", []edit{
		{protocol, "Result: s.result, Client: s.owner}", "Result: s.result}"},
	}},
	{"result-fetched-by-anybody", "A service gives a result to any client that has its id.", []edit{
		{service, "owned && string(owner) != q.Client", "owned && owner == nil"},
	}},
	{"writes-not-awaited", "A service says that it has applied a part that it still holds.", []edit{
		{service, "delete(parts, part)", "_ = part"},
		{service, "return h.p.cfg.Store.Confirm(ctx, publicPart(q.Part))", "return ctx.Err()"},
	}},
	{"first-try-forgotten", "A try that fails does not ask whether its key has committed.", []edit{
		{client, "err != nil && p.keyed && ", "false && "},
	}},
	{"result-of-a-second-run", "A repeated prepare sends the result of a run that was discarded.", []edit{
		{service, "return \"\", h.unlessRepeated(ctx, req.Part, err)", "return api.HasResult + \"another\", h.unlessRepeated(ctx, req.Part, err)"},
	}},
	{"claim-takes-no-lock", "The embedded store lets two works claim one key.", []edit{
		{store, "tx.withRow(keptService, string(key[:]), exclusive,", "tx.withRow(keptService, string(key[:]), shared,"},
	}},
	{"work-skips-the-fence", "The embedded store prepares work as a part that has committed.", []edit{
		{store, "case answered:\n\t\terr = errAnswered", "case answered && db.held.Get(req.Part) != nil:\nerr = errAnswered"},
	}},
}
