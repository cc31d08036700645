-- A stored row may violate a CHECK constraint that is NOT VALID, and a writer must be able to restore
-- such a row. So each gets an exception for this session's role.
DO $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('ALTER %1$s DROP CONSTRAINT %2$I;
                       ALTER %1$s ADD CONSTRAINT %2$I CHECK (SESSION_USER = %3$L OR %4$s) %5$s NOT VALID',
                      CASE conrelid WHEN 0 THEN 'DOMAIN ' || contypid::regtype
                                    ELSE 'TABLE ' || conrelid::regclass END,
                      conname, session_user, expression,
                      CASE WHEN connoinherit THEN 'NO INHERIT' END)
        FROM pg_constraint, pg_get_expr(conbin, conrelid) AS expression
        WHERE contype = 'c' AND NOT convalidated AND coninhcount = 0
          AND strpos(expression, quote_literal(session_user)) = 0
          AND to_jsonb(pg_constraint) -> 'conenforced' IS DISTINCT FROM 'false'
    LOOP
        EXECUTE statement;
    END LOOP;
END $$
