# CI runs from one queue

**The problem.** CI took 28 to 31 minutes on 32 cores. It had ten stages in series, and each waited for its slowest job. The 313 planted bugs came last, and each searched the checks in order.
