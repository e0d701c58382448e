-- Queries of a table with versions. One that ends with a semicolon has its order compared too.
SELECT * FROM latest.events
SELECT venue, id, version, cancelled, amount FROM events
SELECT count(*) FROM latest.events
SELECT count(*), count(quantity), sum(quantity), avg(amount) FROM latest.events
SELECT min(amount), max(amount), min(id), max(id), max(version), min(day) FROM latest.events
SELECT max(amount) FROM latest.events
SELECT account, count(*), count(quantity), sum(quantity), sum(amount) FROM latest.events GROUP BY account
SELECT day, count(*), sum(amount) FROM latest.events GROUP BY day
SELECT cancelled, count(*) FROM latest.events GROUP BY 1
SELECT version, count(*) FROM latest.events GROUP BY 1
SELECT DISTINCT account FROM latest.events
SELECT count(DISTINCT account), count(DISTINCT id) FROM latest.events
SELECT count(*), sum(quantity) FROM latest.events WHERE account = 'A7'
SELECT account, sum(amount) FROM latest.events WHERE account IN ('A1', 'A300', 'A301', 'none') GROUP BY 1
SELECT account, sum(amount) FROM latest.events WHERE version < 100 GROUP BY 1
SELECT account, count(*), sum(amount) FROM latest.events WHERE amount > -8990 GROUP BY 1
SELECT venue, sum(amount) FROM latest.events WHERE day BETWEEN '2026-03-02' AND '2026-03-04' GROUP BY 1
SELECT account, day, sum(quantity * amount) FROM latest.events GROUP BY 1, 2
SELECT account, day, sum(amount) FROM latest.events GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
SELECT id, amount FROM latest.events ORDER BY amount DESC, id LIMIT 20;
SELECT venue, id, version FROM latest.events WHERE (venue, id) > ('XNYS', 500) ORDER BY venue, id LIMIT 30;
SELECT count(*) FROM latest.events WHERE cancelled
SELECT count(*) FROM latest.events WHERE 1 / (CASE WHEN cancelled THEN 0 ELSE 1 END) = 1
SELECT venue, id, amount, count(*) FROM latest.events WHERE id < 300 GROUP BY venue, id
SELECT * FROM holdings
SELECT * FROM holdings WHERE account = 'A3'

-- By the key.
SELECT * FROM latest.events WHERE venue = 'XLON' AND id = 0
SELECT amount FROM latest.events WHERE venue = 'XNYS' AND id = 1
SELECT count(*) FROM latest.events WHERE venue = 'é' AND id = 2
SELECT * FROM latest.events WHERE venue = 'XLON' AND id = 1
SELECT * FROM latest.events WHERE venue = 'XLON' AND id = 0 AND version = 3
SELECT * FROM latest.events WHERE venue IN ('XLON', 'XNYS', 'é') AND id IN (3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 4000, 9000)
SELECT sum(amount) FROM latest.events WHERE venue = 'XLON' AND id IN (3, 6, 9, 12, 15, 18, 21, 24, 27, 30) AND version = 2
SELECT id, version, amount FROM events WHERE venue = 'XLON' AND id IN (0, 3, 6, 9) AND version IN (-1, 0, 1, 2, 3, 50, 51, 52, 53, 300, 301)

-- Joins and subqueries.
SELECT l.* FROM latest.events l JOIN (SELECT venue, id FROM events WHERE amount > 8950) e USING (venue, id)
SELECT g, l.version FROM generate_series(0, 200) g LEFT JOIN latest.events l ON l.venue = 'XLON' AND l.id = g
SELECT count(*), sum(l.amount - e.amount) FROM events e JOIN latest.events l USING (venue, id)
SELECT count(*) FROM events e WHERE NOT EXISTS (SELECT FROM latest.events l WHERE l.venue = e.venue AND l.id = e.id)
SELECT a.account, count(*) FROM latest.events a JOIN latest.events b ON b.id = a.id + 1 AND b.account = a.account GROUP BY 1
SELECT id, sum(amount) OVER (PARTITION BY account ORDER BY id) FROM latest.events
SELECT id, version FROM events EXCEPT SELECT id, version FROM latest.events

-- What each row replaced.
SELECT venue, id, version, _replaced_version FROM events
SELECT count(*), count(_replaced_version), count(*) FILTER (WHERE _replaced_version = version) FROM events
SELECT count(*) FROM events WHERE _replaced_version IS NULL
SELECT version, _replaced_version FROM events WHERE venue = 'XLON' AND id = 0 AND version IN (5, 6, 7)
SELECT id, version, _replaced_version FROM events ORDER BY amount, id, version LIMIT 30;
SELECT n.id, n.version, o.amount FROM events n JOIN events o ON (o.venue, o.id, o.version) = (n.venue, n.id, n._replaced_version) WHERE n.amount > 8800
SELECT (SELECT sum(amount) FROM events) - sum(o.amount) FROM events n JOIN events o ON (o.venue, o.id, o.version) = (n.venue, n.id, n._replaced_version)
