WITH g(x, y, s) AS (VALUES (1, 10::float8, '1'), (2, NULL, 'a'), (3, 30, '3')), doc(id, ver, tags) AS (VALUES (1, 1, 'p'), (1, 2, 'r/q'), (2, 1, 'u/s/t'), (3, 1, 'x'), (3, 2, NULL))
SELECT x, CASE WHEN x <> 2 THEN (SELECT sum(q.x / (p.x - 2)) FROM g q) END FROM g p ORDER BY x
  --> int4,int8 (1|-6)(2|null)(3|6)
SELECT x, CASE WHEN x = 2 THEN 0 ELSE (SELECT sum(10 / (q.x - 2)) FROM g q where q.x=p.x) END FROM g p ORDER BY 1
  --> int4,int8 (1|-10)(2|0)(3|10)
SELECT x, (SELECT sum(10 / (q.x - 2)) FROM g q where q.x=p.x) FROM g p where x<>2 ORDER BY 1
  --> int4,int8 (1|-10)(3|10)
SELECT x, (SELECT s::int FROM g q where q.x=p.x) FROM g p where x<>2 ORDER BY 1
  --> int4,int4 (1|1)(3|3)
SELECT x, CASE WHEN x > 5 THEN (SELECT sum(10 / (q.x - 2)) FROM g q) END FROM g p ORDER BY 1
  --> int4,int8 (1|null)(2|null)(3|null)
SELECT x, CASE WHEN x > 2 THEN (SELECT sum(10 / (q.x - 2)) FROM g q) END FROM g p ORDER BY 1
  --> error 22012
SELECT x, CASE WHEN x > 5 THEN (SELECT x FROM g q) END FROM g p ORDER BY 1
  --> int4,int4 (1|null)(2|null)(3|null)
SELECT x, CASE WHEN x <> 2 THEN exists (SELECT 1 FROM g q where q.x/(p.x-2)>1) END FROM g p ORDER BY 1
  --> int4,bool (1|f)(2|null)(3|t)
SELECT x, CASE WHEN x <> 2 THEN 1 in (SELECT q.x/(p.x-2) FROM g q) END FROM g p ORDER BY 1
  --> int4,bool (1|f)(2|null)(3|t)
SELECT x, CASE WHEN x <> 2 THEN 1 > all (SELECT q.x/(p.x-2) FROM g q) END FROM g p ORDER BY 1
  --> int4,bool (1|t)(2|null)(3|f)
SELECT x FROM g p where x = 2 or (SELECT sum(q.x / (p.x - 2)) FROM g q) > 0 ORDER BY 1
  --> int4 (2)(3)
SELECT x FROM g p where x <> 2 and (SELECT sum(q.x / (p.x - 2)) FROM g q) > 0 ORDER BY 1
  --> int4 (3)
SELECT x FROM g p where x <> 2 and exists (SELECT 1 from g q where q.x / (p.x - 2) > 0) ORDER BY 1
  --> int4 (3)
SELECT x, coalesce(nullif(x=2,false)::int, (SELECT sum(q.x / (p.x - 2)) FROM g q)) FROM g p ORDER BY 1
  --> int4,int8 (1|-6)(2|1)(3|6)
SELECT x, case when x=1 then (SELECT sum(q.x / (p.x - 2)) FROM g q) when x=3 then (SELECT sum(q.x / (p.x - 2)) FROM g q) end FROM g p ORDER BY 1
  --> int4,int8 (1|-6)(2|null)(3|6)
SELECT x, case x when 2 then null else (SELECT q.x / (p.x - 2) FROM g q order by q.x limit 1) end FROM g p ORDER BY 1
  --> int4,int4 (1|-1)(2|null)(3|1)
SELECT case when count(y)>0 then (select sum(q.x/count(p.y)) from g q) end from g p group by x ORDER BY 1
  --> numeric (6)(6)(null)
SELECT sum(case when x<>2 then (SELECT sum(q.x / (p.x - 2)) FROM g q) end) FROM g p ORDER BY 1
  --> numeric (0)
SELECT sum((SELECT sum(q.x / (p.x - 2)) FROM g q)) filter (where x<>2) FROM g p ORDER BY 1
  --> numeric (0)
SELECT x, case when s ~ '^[0-9]+$' then (select count(*) from g q where q.x = p.s::int) end from g p ORDER BY 1
  --> int4,int8 (1|1)(2|null)(3|1)
SELECT x, case when x<>2 then (select count(*) from generate_series(1, 6/(p.x-2))) end from g p ORDER BY 1
  --> int4,int8 (1|0)(2|null)(3|6)
SELECT x, case when x<>2 then (select 1/(p.x-2)) end from g p ORDER BY 1
  --> int4,int4 (1|-1)(2|null)(3|1)
SELECT x, case when x<>2 then (select max((select sum(r.x/(p.x-2)) from g r where r.x<=q.x)) from g q) end from g p ORDER BY 1
  --> int4,int8 (1|-1)(2|null)(3|6)
SELECT x, case when x<>2 then array(select q.x/(p.x-2) from g q order by 1)::text end from g p ORDER BY 1
  --> int4,text (1|{-3,-2,-1})(2|null)(3|{1,2,3})
SELECT p.x, l.v from g p, lateral (select sum(q.x/(p.x-2)) v from g q) l where p.x<>2 ORDER BY 1
  --> int4,int8 (1|-6)(3|6)
SELECT p.x, l.v from g p left join lateral (select sum(q.x/(p.x-2)) v from g q where p.x<>2) l on true ORDER BY 1
  --> int4,int8 (1|-6)(2|null)(3|6)
SELECT case when (select count(*) from g where x>5)>0 then (select sum(1/(x-2)) from g) else 0 end ORDER BY 1
  --> int8 (0)
SELECT case when false then (select 1/0) else 0 end
  --> int4 (0)
SELECT case when x>5 then (select 1/(x-x) from g limit 1) else 0 end from g ORDER BY 1
  --> int4 (0)(0)(0)
SELECT (SELECT sum(o.x + (SELECT 1))) FROM g o ORDER BY 1
  --> int8 (9)
SELECT (SELECT sum(o.x)) FROM g o ORDER BY 1
  --> int8 (6)
SELECT (SELECT sum((select o.x))) FROM g o ORDER BY 1
  --> int8 (6)
SELECT (SELECT count(*) filter (where o.x>1)) FROM g o ORDER BY 1
  --> int8 (2)
SELECT (SELECT count(*) filter (where exists (select 1 from g where x>o.x))) FROM g o ORDER BY 1
  --> int8 (2)
SELECT (SELECT max(o.x) from g q limit 1) FROM g o ORDER BY 1
  --> int4 (3)
SELECT (SELECT sum(q.x + max(o.x)) from g q) FROM g o ORDER BY 1
  --> int8 (15)
SELECT (SELECT sum(q.x + o.x) from g q) FROM g o ORDER BY 1
  --> int8 (9)(12)(15)
SELECT (SELECT sum((select q.x + o.x)) from g q) FROM g o ORDER BY 1
  --> int8 (9)(12)(15)
SELECT (SELECT (select sum(o.x))) FROM g o ORDER BY 1
  --> int8 (6)
SELECT x, (SELECT sum(o.x)) FROM g o ORDER BY 1
  --> error 42803
SELECT id from doc d group by id having exists (select 1 from g where g.x = max(d.ver)) ORDER BY 1
  --> int4 (1)(2)(3)
SELECT id, (select y from g where g.x = max(d.ver)), (select grouping(d.id)) from doc d group by rollup(id) ORDER BY 1
  --> int4,float8,int4 (1|null|0)(2|10|0)(3|null|0)(null|null|1)
SELECT x from g o where x = (select max(o.x)) ORDER BY 1
  --> error 42803
SELECT * from g o, lateral (select sum(o.x)) s ORDER BY 1
  --> error 42803
SELECT (select v from (select sum(o.x) v) s) from g o ORDER BY 1
  --> int8 (6)
SELECT (with c as (select sum(o.x) v) select v from c) from g o ORDER BY 1
  --> int8 (6)
SELECT (select string_agg('a', ',' order by o.x)) from g o ORDER BY 1
  --> text (a,a,a)
SELECT (select sum(1)) from g o ORDER BY 1
  --> int8 (1)(1)(1)
SELECT (values (sum(o.x))) from g o ORDER BY 1
  --> int8 (6)
SELECT (select sum(o.x) over ()) from g o ORDER BY 1
  --> int8 (1)(2)(3)
SELECT (select percentile_disc(0.5) within group (order by o.x)) from g o ORDER BY 1
  --> int4 (2)
SELECT sum(n ORDER BY k)::bigint, avg(n order by k), sum(n order by k desc), sum(distinct n), stddev(n order by k), var_pop(n order by k), corr(n,k order by k) FROM (VALUES (3, 1e16::float8), (1, 1), (2, 1)) v(k, n) ORDER BY 1
  --> int8,float8,float8,float8,float8,float8,float8 (10000000000000002|3.333333333333334e+15|1e+16|1e+16|5.773502691896258e+15|2.2222222222222224e+31|0.8660254037844386)
SELECT sum(n ORDER BY k), avg(n order by k) FROM (VALUES (3, 16777216::float4), (1, 1), (2, 1)) v(k, n) ORDER BY 1
  --> float4,float8 (1.6777218e+07|5592406)
SELECT sum(n ORDER BY k desc), avg(n order by k desc) FROM (VALUES (3, 16777216::float4), (1, 1), (2, 1)) v(k, n) ORDER BY 1
  --> float4,float8 (1.6777216e+07|5592406)
SELECT sum(distinct n order by n desc), avg(distinct n order by n) FROM (VALUES (3, 16777216::float4), (1, 1), (2, 1)) v(k, n) ORDER BY 1
  --> float4,float8 (1.6777216e+07|8388608.5)
SELECT sum(1.0::float8/k order by k desc) from generate_series(1,10000) k ORDER BY 1
  --> float8 (9.787606036044386)
SELECT sum(v) from (select 1.0::float8/k v from generate_series(1,10000) k order by k desc) s ORDER BY 1
  --> float8 (9.787606036044386)
SELECT k, sum(1.0::float8/k) over (order by k), avg(1.0::float8/k) over (order by k) from generate_series(1,40) k ORDER BY 1
  --> int4,float8,float8 40 rows 3a3cb81557c61bfe
SELECT k, sum(1.0::float8/k) over (order by k rows between 5 preceding and current row) from generate_series(1,40) k ORDER BY 1
  --> int4,float8 40 rows 085fdcbee5a50380
SELECT make_timestamptz(2026,1,31,12,0,0,z) from (values ('+05:30'),('-8'),('+0530'),('-03:30:15'),('UTC+3'),('EST'),('Asia/Tokyo'),('+530'),('Etc/GMT+5')) v(z) ORDER BY 1
  --> timestamptz 9 rows 93fee73483d3fcf1
SELECT make_timestamptz(2026,1,31,12,0,0,'5')
  --> error 22023
SELECT make_timestamptz(2026,1,31,12,0,0,'+16')
  --> error 22023
SELECT timestamptz '2026-01-31 12:00Z' at time zone z, timestamp '2026-07-31 12:00' at time zone z, date_trunc('day', timestamptz '2026-01-31 12:00Z', z) from (values ('+05:30'),('-8'),('UTC+3'),('EST'),('5'),('GMT-2'),('Etc/GMT+5'),('EST5EDT'),('CET'),('MST'),('WET'),('EET')) v(z) ORDER BY 1, 2
  --> timestamp,timestamptz,timestamptz 12 rows be19564e4de1b042
SELECT timestamptz '2026-01-31 12:00 UTC+3', timestamptz '2026-01-31 12:00 GMT-2'
  --> timestamptz,timestamptz (2026-01-31 15:00:00+00|2026-01-31 10:00:00+00)
SELECT timestamptz '2026-01-31 12:00 +0530', timestamptz '2026-07-31 12:00 CET'
  --> timestamptz,timestamptz (2026-01-31 06:30:00+00|2026-07-31 11:00:00+00)
SELECT id, ver, unnest(string_to_array(tags, '/')) FROM doc ORDER BY id desc, ver DESC
  --> int4,int4,text 7 rows 1ea54467d4e01d05
SELECT id, ver, generate_series(3,1,-1) FROM doc ORDER BY id desc, ver DESC limit 4
  --> int4,int4,int4 (3|2|3)(3|2|2)(3|2|1)(3|1|3)
SELECT id, ver, unnest(array[3,1,2]) FROM doc ORDER BY id desc, ver DESC limit 4
  --> int4,int4,int4 (3|2|3)(3|2|1)(3|2|2)(3|1|3)
SELECT count(*), generate_series(1,2) from doc ORDER BY 1, 2
  --> int8,int4 (5|1)(5|2)
SELECT count(*), generate_series(1,2) g from doc group by g ORDER BY 1, 2
  --> int8,int4 (5|1)(5|2)
SELECT distinct generate_series(1,ver) from doc ORDER BY 1
  --> int4 (1)(2)
SELECT case when id>1 then generate_series(1,2) end from doc ORDER BY 1
  --> error 0A000
SELECT coalesce(generate_series(1,2),1) from doc ORDER BY 1
  --> error 0A000
SELECT to_timestamp('2026-01-31 11:38 +05:30','YYYY-MM-DD HH24:MI TZH:TZM'), to_date('2026-01-31 11:38 +05:30','YYYY-MM-DD HH24:MI TZH:TZM')
  --> timestamptz,date (2026-01-31 06:08:00+00|2026-01-31)
SELECT to_timestamp('2026-01-31 11:38 -05:30','YYYY-MM-DD HH24:MI TZH:TZM'), to_date('2026-01-31 11:38 -05:30','YYYY-MM-DD HH24:MI TZH:TZM')
  --> timestamptz,date (2026-01-31 17:08:00+00|2026-01-31)
SELECT to_timestamp('2026-01-31T11:38-05','YYYY-MM-DD"T"HH24:MITZH'), to_date('2026-01-31T11:38-05','YYYY-MM-DD"T"HH24:MITZH')
  --> timestamptz,date (2026-01-31 16:38:00+00|2026-01-31)
SELECT to_timestamp('2026-01-31 11:38 +0530','YYYY-MM-DD HH24:MI TZHTZM'), to_date('2026-01-31 11:38 +0530','YYYY-MM-DD HH24:MI TZHTZM')
  --> timestamptz,date (2026-01-31 06:08:00+00|2026-01-31)
SELECT to_timestamp('2026 -10','YYYY TZH'), to_date('2026 -10','YYYY TZH')
  --> timestamptz,date (2026-01-01 10:00:00+00|2026-01-01)
SELECT to_timestamp('2026 +16','YYYY TZH'), to_date('2026 +16','YYYY TZH')
  --> error 22009
SELECT to_timestamp('2026 032','YYYY DDD'), to_date('2026 032','YYYY DDD')
  --> timestamptz,date (2026-02-01 00:00:00+00|2026-02-01)
SELECT to_timestamp('2026 366','YYYY DDD'), to_date('2026 366','YYYY DDD')
  --> error 22008
SELECT to_timestamp('2026-W05-6','IYYY-"W"IW-ID'), to_date('2026-W05-6','IYYY-"W"IW-ID')
  --> timestamptz,date (2026-01-31 00:00:00+00|2026-01-31)
SELECT to_timestamp('2026 05','IYYY IW'), to_date('2026 05','IYYY IW')
  --> timestamptz,date (2026-01-26 00:00:00+00|2026-01-26)
SELECT to_timestamp('2026 100','IYYY IDDD'), to_date('2026 100','IYYY IDDD')
  --> timestamptz,date (2026-04-07 00:00:00+00|2026-04-07)
SELECT to_timestamp('2026 10','YYYY WW'), to_date('2026 10','YYYY WW')
  --> timestamptz,date (2026-03-05 00:00:00+00|2026-03-05)
SELECT to_timestamp('2026 3 2','YYYY MM W'), to_date('2026 3 2','YYYY MM W')
  --> timestamptz,date (2026-03-08 00:00:00+00|2026-03-08)
SELECT to_timestamp('2461072','J'), to_date('2461072','J')
  --> timestamptz,date (2026-01-31 00:00:00+00|2026-01-31)
SELECT to_timestamp('Sat, 31 Jan 2026','Dy, DD Mon YYYY'), to_date('Sat, 31 Jan 2026','Dy, DD Mon YYYY')
  --> timestamptz,date (2026-01-31 00:00:00+00|2026-01-31)
SELECT to_timestamp('Saturday 31st January 26','Day DDth Month YY'), to_date('Saturday 31st January 26','Day DDth Month YY')
  --> timestamptz,date (2026-01-31 00:00:00+00|2026-01-31)
SELECT to_timestamp('44 BC','YYYY BC'), to_date('44 BC','YYYY BC')
  --> timestamptz,date (0044-01-01 00:00:00+00 BC|0044-01-01 BC)
SELECT to_timestamp('44 b.c.','YYYY b.c.'), to_date('44 b.c.','YYYY b.c.')
  --> timestamptz,date (0044-01-01 00:00:00+00 BC|0044-01-01 BC)
SELECT to_timestamp('21 26','CC YY'), to_date('21 26','CC YY')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('21','CC'), to_date('21','CC')
  --> timestamptz,date (2001-01-01 00:00:00+00|2001-01-01)
SELECT to_timestamp('2,026 XII','Y,YYY RM'), to_date('2,026 XII','Y,YYY RM')
  --> timestamptz,date (2026-12-01 00:00:00+00|2026-12-01)
SELECT to_timestamp('2026 viii','YYYY rm'), to_date('2026 viii','YYYY rm')
  --> timestamptz,date (2026-08-01 00:00:00+00|2026-08-01)
SELECT to_timestamp('2026 iv','YYYY rm'), to_date('2026 iv','YYYY rm')
  --> timestamptz,date (2026-04-01 00:00:00+00|2026-04-01)
SELECT to_timestamp('2026 3','YYYY Q'), to_date('2026 3','YYYY Q')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('2026 45000','YYYY SSSS'), to_date('2026 45000','YYYY SSSS')
  --> timestamptz,date (2026-01-01 12:30:00+00|2026-01-01)
SELECT to_timestamp('2026 12.1234','YYYY SS.FF3'), to_date('2026 12.1234','YYYY SS.FF3')
  --> timestamptz,date (2026-01-01 00:00:12.123+00|2026-01-01)
SELECT to_timestamp('2026 12.1','YYYY SS.MS'), to_date('2026 12.1','YYYY SS.MS')
  --> timestamptz,date (2026-01-01 00:00:12.1+00|2026-01-01)
SELECT to_timestamp('2026 12.123.456','YYYY SS.MS.US'), to_date('2026 12.123.456','YYYY SS.MS.US')
  --> timestamptz,date (2026-01-01 00:00:12.579+00|2026-01-01)
SELECT to_timestamp('2026 12.1234','YYYY SS.MS'), to_date('2026 12.1234','YYYY SS.MS')
  --> error 22008
SELECT to_timestamp('2026   JAN','FXYYYY MON'), to_date('2026   JAN','FXYYYY MON')
  --> error 22007
SELECT to_timestamp('2026-JAN','FXYYYY MON'), to_date('2026-JAN','FXYYYY MON')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('2026 - JAN','YYYY MON'), to_date('2026 - JAN','YYYY MON')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('2026//JAN','YYYY/MON'), to_date('2026//JAN','YYYY/MON')
  --> error 22007
SELECT to_timestamp('20260131113800','YYYYMMDDHH24MISS'), to_date('20260131113800','YYYYMMDDHH24MISS')
  --> timestamptz,date (2026-01-31 11:38:00+00|2026-01-31)
SELECT to_timestamp('2026 11 p.m.','YYYY HH p.m.'), to_date('2026 11 p.m.','YYYY HH p.m.')
  --> timestamptz,date (2026-01-01 23:00:00+00|2026-01-01)
SELECT to_timestamp('2026 13','YYYY HH'), to_date('2026 13','YYYY HH')
  --> error 22007
SELECT to_timestamp('2026 2 30','YYYY MM DD'), to_date('2026 2 30','YYYY MM DD')
  --> error 22008
SELECT to_timestamp('2026 00 00','YYYY MM DD'), to_date('2026 00 00','YYYY MM DD')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('0000 1 1','YYYY MM DD'), to_date('0000 1 1','YYYY MM DD')
  --> timestamptz,date (0001-01-01 00:00:00+00 BC|0001-01-01 BC)
SELECT to_timestamp('2026 05 1','IYYY MM DD'), to_date('2026 05 1','IYYY MM DD')
  --> error 22007
SELECT to_timestamp('2026y1m','YYYYxMMx'), to_date('2026y1m','YYYYxMMx')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('026','YYY'), to_date('026','YYY')
  --> timestamptz,date (2026-01-01 00:00:00+00|2026-01-01)
SELECT to_timestamp('6','Y'), to_date('6','Y')
  --> timestamptz,date (2006-01-01 00:00:00+00|2006-01-01)
SELECT to_timestamp('-44 3','YYYY MM'), to_date('-44 3','YYYY MM')
  --> timestamptz,date (0044-03-01 00:00:00+00 BC|0044-03-01 BC)
SELECT to_timestamp('2026 UTC','YYYY TZ'), to_date('2026 UTC','YYYY TZ')
  --> error 0A000
SELECT to_timestamp('2026 +05','YYYY OF'), to_date('2026 +05','YYYY OF')
  --> error 0A000
SELECT to_timestamp('202611','YYYYMMDD'), to_date('202611','YYYYMMDD')
  --> timestamptz,date (2026-11-01 00:00:00+00|2026-11-01)
SELECT to_timestamp('','YYYY'), to_date('','YYYY')
  --> timestamptz,date (0001-01-01 00:00:00+00 BC|0001-01-01 BC)
SELECT to_timestamp('2026 1 2','YYYY MM MM'), to_date('2026 1 2','YYYY MM MM')
  --> error 22007
SELECT to_timestamp('99999999999','YYYY'), to_date('99999999999','YYYY')
  --> error 22008
SELECT to_timestamp('1/2/2026','FMMM/FMDD/YYYY'), to_date('1/2/2026','FMMM/FMDD/YYYY')
  --> timestamptz,date (2026-01-02 00:00:00+00|2026-01-02)
SELECT to_char(d,'CC Y,YYY RM rm FMRM IDDD A.D. b.c. FXDD SSSSS FMCC CCth') from (values (timestamp '2026-08-31'),('2000-01-01'),('0044-03-15 BC')) v(d) ORDER BY 1
  --> text (-01 0,044 III  iii  III 075 B.C. b.c. 15 0 -1 -01st)(20 2,000 I    i    I 363 A.D. a.d. 01 0 20 20th)(21 2,026 VIII viii VIII 246 A.D. a.d. 31 0 21 21st)
