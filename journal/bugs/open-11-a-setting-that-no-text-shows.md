# open-11. A setting that no text shows could commit another value than the plain database

**Fixed.** The guarantees had it as an assumption. It is [limit-5](limit-5-rows-under-the-wrong-tenant.md).
